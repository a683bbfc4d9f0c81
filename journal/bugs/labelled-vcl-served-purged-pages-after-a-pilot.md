# A labelled VCL served purged pages after a pilot

**Found by** a model tester of stock configs.

**Seen.** One label lacked the include. Receipts were `done` while its readers got purged pages. They waited once it stored an object, but a reload of any other label ended that.

**Cause.** A Varnish that begins by observing has no salt, so such a VCL gets hits. The watch saw only objects that were stored, and forgot those at each new VCL.

**Fix.** The module reads the labels in each VCL's source, and asks Varnish every 50 ms where those of the active one point. With no salt, it reports a fault while any of those VCLs lacks the include or has stored a stray. During the pilot the agent shows that as `observing.fault`, and both health checks pass.

**Cost.** In such a Varnish even a labelled VCL that caches nothing needs the include. Stamps do not count until it has. The module calls two more functions whose header Varnish does not install.

**Test.** `test_a_labelled_vcl_without_the_include_holds_receipts_until_it_has_it`.
