# A publisher below its share got 429 in a flood

**Found** by a model tester of clients. Forty publishers overloaded an intake that took 50,000 keys a second. Another sent two requests of
256 keys each second, and 2 of its 32 were refused.

**Cause.** While the allowance is overdrawn, a publisher that is 100 ms ahead of its share counts as heavy. At a share of 1,200 keys a second,
one request of 256 is 200 ms.

**First attempt.** It also had to have sent a second's worth lately, or 5,000 keys. But "lately" faded over a second, so what was left of
earlier bunches counted with the present one. A publisher that sent over two thirds of its share in one bunch each second was still refused.

**Fix.** Its bucket says exactly how far ahead it is. It is heavy when that is a second, or both 100 ms and 5,000 keys.
The bucket also let it run ahead by a time that came from its own limit, 0.4 s, however small its share. That time now comes from the share, as the manual says.

**Cost.** A crowd that starts at once can overdraw the allowance by up to a second of it in small requests, as it already could in large ones.

**Test.** `a_publisher_below_a_small_share_may_send_its_requests_together` and `a_publisher_may_send_most_of_a_small_share_in_one_bunch` in `crates/intake/src/admission/rates.rs`.
