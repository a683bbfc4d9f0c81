# A fresh copy was called stale

**Found by** the outside checker, on an overloaded machine whose origin stalled for seconds.

**How it showed.** `unsure-never-serves` and `no-over-purge` failed on reads that began while an edge was unconfirmed, and ended with `detail=stale-if-error` once it was confirmed again. The pages were fresh and unpurged.

**Cause.** Any copy that stood in for a failed fetch was labelled as stale.

**Fix.** One that is a hit by then is served as a hit.

**Cost.** None.

**Test.** `a_fresh_copy_is_a_hit_if_the_edge_is_confirmed_before_the_origin_fails` in `crates/proxy/tests/proxy/unconfirmed.rs`.
