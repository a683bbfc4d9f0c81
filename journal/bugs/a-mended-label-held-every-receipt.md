# A mended label held every receipt

**Found by** a model tester of caches. After `vcl.load` and `vcl.label`, Varnish stayed `cache_unguarded`.

**Cause.** The fault was cleared at the load, and a fetch raised it again before the label moved.

**Fix.** A labelled VCL also gives a fresh start when it begins to have readers, once for each VCL that has fetched without the gate. That bans the unguarded objects, and the next one raises the fault again.
Following the labels themselves was tried first. Varnish 7.1 exports no call that says where one points.

**Cost.** The report ends only with a read. If a label goes to the same faulty VCL twice, the second repair needs a `vcl.load`.

**Test.** `test_a_labelled_vcl_that_skips_the_gate_is_reported_until_the_label_moves`.
