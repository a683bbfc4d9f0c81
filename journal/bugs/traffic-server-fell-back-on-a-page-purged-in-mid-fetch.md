# Traffic Server fell back on a page that was purged while its origin hung

**Found by** a model tester of Traffic Server.

**Seen.** An expired page was hard purged while a reader waited for the origin. When that failed, the reader got the purged page.

**Cause.** Only a copy that the lookup had refused was judged again. Traffic Server falls back on any expired copy by default.

**Fix.** Every reply that is made from a copy, other than a plain hit or after a 304, is judged at its delivery. The reply's stamp shows where it came from. The copy is also judged at the origin's error, so that the reader gets that error and not a 502.

**Cost.** Each hit copies its stamp. This was not measured.

**Test.** `test_a_copy_that_is_purged_while_its_origin_hangs_is_not_served`. Its class also tries failed parents and a failed lookup of a name.

**Rejected.** Making a purged copy a true miss. By `HttpSM::do_cache_prepare_write`, the reply then becomes a further variant. `SelectFromAlternates` can go on choosing the purged one, and each refill evicts a live variant once there are five.
