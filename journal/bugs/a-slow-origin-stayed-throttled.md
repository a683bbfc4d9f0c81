# An origin with slow pages stayed throttled

**Found by** a model tester of the built-in edge.

**How it showed.** An origin that took 6 s over a page got its full traffic 33 s after an overload had ended.

**Cause.** The rate grew by a factor of e in twice the latency of a success.

**Fix.** It is a refusal that shows too high a rate, so the latency of the last refusal counts if it is shorter.

**Cost.** A slow origin that refuses at once is probed as eagerly as a quick one.

**What remains.** Another tester's origin took 6 s to refuse as well, and was held back for 33 s. An attempt let the rate grow quickly once a success had been sent after the last refusal. In simulation that cut the 29 s to between 7 and 14 s. But an origin that served 10 requests a second was then sent 41 to 52 throughout its overload, in place of 13, so it was dropped. The expected failure is `known_issue_an_origin_that_refuses_slowly_…`, and the test beside it bounds the delay.

**Test.** `an_origin_with_slow_pages_gets_them_all_soon_after_an_overload` in `crates/throttle/tests/healthy.rs`.
