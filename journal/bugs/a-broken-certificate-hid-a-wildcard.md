# A broken certificate hid a good wildcard

**Found by** a model tester of the operator's tools.

**How it showed.** A host's first certificate arrived cut short. Its readers then got the default certificate, and not the wildcard that had served them.

**Cause.** The first file that existed was chosen, even if it had never loaded.

**Fix.** The first that has loaded is chosen.

**Cost.** None.

**Test.** `a_wildcard_serves_a_host_whose_own_certificate_has_never_loaded` in `crates/service/src/tls.rs`.
