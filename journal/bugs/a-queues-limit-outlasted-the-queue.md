# The limit on an origin's queue outlasted the queue

**Found by** a model tester of the built-in edge.

**How it showed.** An origin took 1.5 s over a page, and queued requests for 50 s. For over four minutes after it had recovered, the edge refused three reads in four.

**Cause.** The limit ended if replies took under 1 s or over 3 s. Between those, an origin's own time looked just like the queue that the limit leaves it.

**Fix.** The throttle remembers the least time that replies took while they kept up. Up to a quarter more than that is no sign of a queue.

**What remains.** An edge that has never seen the origin keep up, or has seen it much quicker than it is now, still waits for the five minutes to end.

**Cost.** Such an origin gets the full load for a moment whenever its queue is empty.

**Test.** `an_origin_whose_pages_take_a_second_or_three_…` in `crates/throttle/tests/healthy.rs`.
