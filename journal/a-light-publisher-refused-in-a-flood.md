# A publisher below its share got 429 in a flood

**Found** by a model tester of clients. Forty publishers overloaded an intake that took 50,000 keys a second. Another sent two requests of
256 keys each second, and 2 of its 32 were refused.

**Cause.** While the allowance is overdrawn, a publisher that is 100 ms ahead of its share counts as heavy. At a share of 1,200 keys a second,
one request of 256 is 200 ms.

**Fix.** It must also have sent a second's worth lately, or 5,000 keys, which is 100 ms at the default rate.

**Cost.** A crowd that starts at once can overdraw the allowance by up to a second of it in small requests, as it already could in large ones.
What was sent fades over a second, so a publisher that sends over about two thirds of its share in one bunch each second can still be refused.

**Test.** `a_publisher_below_a_small_share_may_send_its_requests_together` in `crates/intake/src/admission/rates.rs`.
