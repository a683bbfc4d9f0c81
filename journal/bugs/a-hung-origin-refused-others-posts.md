# A hung origin got other publishers' POSTs refused

**Found by** a model tester of clients.

**How it showed.** Behind a load balancer, 200 readers gave up on their POSTs to a hung origin. POSTs to another publisher then got 503.

**Cause.** It came with [the bound on cancelled POSTs](cancelled-posts-lock-out-misses.md). One publisher could overdraw the whole pool, and then no other had room in it.

**Fix.** Each publisher may always hold an eighth of that pool.

**Cost.** Many publishers together can hold more than the pool, though not more than waiting readers may.

**Test.** `posts_that_are_left_at_a_hung_origin_get_no_other_publishers_refused` in `crates/proxy/tests/proxy/crowds.rs`.
