# `vcl.use` of a label held every receipt

**Found by** a model tester of Varnish and nginx.

**How it showed.** A guarded Varnish counted as unguarded.

**Cause.** The module compared `vcl_active`, which was the label, with the VCLs that import it.

**Fix.** It takes the VCL as a request does, which also follows a label that is moved.

**Cost.** None.

**Test.** `test_an_active_label_is_guarded` in `tests/caches/test_varnish.py`.
