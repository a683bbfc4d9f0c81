# A refused range stopped caching for everyone

**Found by** a model tester of the built-in edge.

**How it showed.** After one reader's range got 403 or 412, the next 50 ranges all went to the origin.

**Cause.** The refusal marked the URL as unshared for 30 s.

**Fix.** Only a status that speaks for the page sets that mark.

**Cost.** Readers of a page that all are denied may wait for one fetch before their own.

**Test.** `one_readers_refused_range_leaves_the_page_…` in `crates/proxy/tests/proxy/ranges.rs`.
