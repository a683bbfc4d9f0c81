# An nginx child's uncached reads filled its Varnish shield

**Found by** a model tester of caches, just after shields had learnt to cache no such read.

**Seen.** Each read left a hit-for-miss marker in Transient, for the page's whole ttl. For each range, a Varnish or built-in shield also fetched the whole file.

**Cause.** The shield took the read for a miss whose reply it might not keep. Each has a hash of its own, so no lookup met the marker again.

**Fix.** Varnish passes it, and the built-in edge sends it on as it came.

**Cost.** Varnish runs `vcl_pass` for it, and not the operator's `vcl_miss`.

**Tests.** `test_a_varnish_shield_passes_it_with_its_range`, and `a_shield_sends_on_the_range_of_a_read_that_its_child_does_not_cache` in `crates/proxy`.
