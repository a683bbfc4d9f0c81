# A slow refusal lost a one-time link

**Found by** a model tester of the edge's fixes.

**How it showed.** A reader resumed a private download from an origin that took 2.5 s over each answer, and got 410.

**Cause.** A whole reply that cannot be cut was dropped after 2 s, in case the origin was waiting for it to end before it answered the range.

**Fix.** It is kept for 2 s more than twice the time that it took to come. One of up to 1 MiB is then sent whole.

**What remains.** A larger one is still dropped then. An origin that is so much slower to refuse than to serve looks just like one that answers a reader's requests in turn.

**Test.** `a_link_that_works_once_is_not_lost_…` in `crates/proxy/tests/proxy/ranges.rs`.
