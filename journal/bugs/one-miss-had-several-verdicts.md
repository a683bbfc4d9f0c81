# One miss had several verdicts

**Found by** a model that read the built-in edge for the cause of needless fetches.

**Seen** only in a test whose lease comes and goes. A fresh copy was served as `stale-while-revalidate`, and a fetch began that nothing needed.

**Cause.** `Miss::next_step` asked the gate up to four times: whether the copy is a hit, whether it may be served stale, and twice for the reason. A confirmation could come between them, and could also have made the reason `uri-miss`.

**Fix.** It asks once. The modules already kept one finding for each read.

**Cost.** None.

**Test.** `a_lease_that_comes_and_goes_is_the_only_reason_given_for_fetching_a_fresh_copy`.
