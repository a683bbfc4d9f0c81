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

**The rule was then replaced.** Heavy now means one thing: the publisher has sent a second's worth since its rate last paid for everything. A bunch below its share is paid for before the next,
so it never counts. The lead of 100 ms, the 5,000 keys and the fading estimate all went from the test.

The attempts above were judged on one seed, and that hid how noisy the figure is. These are the same scenario's median over the floor, in ms, on seeds 0 to 7. The test's limit is 20.

| Heavy if | Mean | Range | Seeds within 20 | Admits the bunch |
|---|---|---|---|---|
| The old rule | 20.7 | 17.4 to 25.8 | 4 | No |
| **A second's worth without a pause** | 23.0 | 18.9 to 28.2 | 2 | Yes |
| That, or a second's worth of fading demand before it | 22.4 | 19.0 to 25.9 | 3 | Not tried |
| Twice a second's worth of fading demand | 27.5 | 13.0 to 40.2 | 2 | Not tried |

On the test's own seed, refusing nobody for the total gave 27.2, and a lead of a second 26.7. So giving way is still worth having.

**Cost.** When the allowance falls, each flood gets one more second of its new share. That is about 2 ms on the median while the fleet's links are overloaded, which eight seeds cannot tell from noise.
`a_fleet_with_thin_links_slows_only_its_heavy_publishers` already failed under the old rule, with 20.5, and had 21.8 under the new one. Its limit was left alone. Most of that delay is the first second's queue,
before any report is back, which admission cannot see.

**Test.** `a_publisher_that_sends_most_of_its_share_in_one_bunch_is_not_refused_in_a_flood` and `a_publisher_below_a_small_share_may_send_its_requests_together` in `crates/intake/src/admission/rates.rs`.
