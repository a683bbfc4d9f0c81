# A publisher below its share got 429 in a flood

**Found** by a model tester of clients. Forty publishers overloaded an intake that took 50,000 keys a second. Another sent two requests of
256 keys each second, and 2 of its 32 were refused.

**Cause.** While the allowance is overdrawn, a publisher that is 100 ms ahead of its share counts as heavy. At a share of 1,200 keys a second,
one request of 256 is 200 ms.

**Fix.** It must also have sent a second's worth lately, or 5,000 keys, which is 100 ms at the default rate.

**Cost.** A crowd that starts at once can overdraw the allowance by up to a second of it in small requests, as it already could in large ones.
What was sent fades over a second, so a publisher that sends over about two thirds of its share in one bunch each second can still be refused.

**Attempts at that.** Each of these admitted the bunch. Each also let floods further ahead of a falling allowance, so that
`a_fleet_with_thin_links_slows_only_its_heavy_publishers` failed. It wants a median under 85 ms, and has 84.5. None was kept.

| Attempt | Median |
|---|---|
| Heavy by its bucket alone: a second ahead, or both 100 ms and 5,000 keys | 91.0 ms |
| The threshold at 1.58 seconds' worth, which is the peak for one bunch each second | 87.3 ms |
| That, and a burst of a second at a small share | 86.9 ms |
| That, with the longer burst only for those that are not heavy | 86.6 ms |

**Test.** `a_publisher_below_a_small_share_may_send_its_requests_together` in `crates/intake/src/admission/rates.rs`.
