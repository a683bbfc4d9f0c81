# A second way left unread

**Problem.** A leaf took 2.8% of a core at 3,000 purges a second, against a goal of 1.2. A profile of real leaves has no hot function: a fifth of the time is `ppoll`, a fifth is taking frames, and the code's arithmetic is 1%.
Each wake-up finds cold caches, so only their number matters. Both ways woke a member, and each lease message woke it twice, once on arrival and once at the end of the beat.

**Design.** Each datagram says when the next is due. Until then a member does not watch its patient lane, and its second way is marked patient. If the first way stalls, the second wakes it from then on.

Simulated `lossy`, 800 servers in 90 cities, 2 s, seed 0, one run each, without the direct push. The commit "Try ways for a member to leave its second way unread" has the variants.

| Variant | p95 / p99.9 / last, ms | A leaf's wake-ups a second | Its % of a core | A relay's |
|---|---|---|---|---|
| 7ca5a55e | 119.4 / 139.6 / 142.0 | | 2.2 | 3.7 |
| Only leases wait | 119.3 / 139.7 / 142.7 | 335 | 2.1 | 3.6 |
| The second way waits too, at spacings from 9 ms | 120.0 / 139.7 / 143.1 | 274 | 1.7 | 3.3 |
| From 4 ms | 120.6 / 139.7 / 142.9 | 236 | 1.5 | 2.9 |
| Always | 120.6 / 140.2 / 144.9 | 199 | 1.3 | 2.6 |
| Always, and a sum follows each datagram of the first way at once | 120.1 / 139.8 / 142.8 | 290 | 1.9 | 3.2 |
| Always, and the first way's spacings up to 12 ms are cut to 0.7 | 119.5 / 140.1 / 144.1 | 224 | 1.5 | 3.1 |
| Always, and those up to 8 ms are halved | 119.0 / 140.0 / 144.2 | 241 | 1.6 | 3.2 |
| **From 3 ms, and those from 3 to 8 ms are cut to five eighths** | 118.9 / 139.7 / 142.9 | 266 | 1.7 | 3.6 |

In `stalls` the last row gave 119.6 / 140.3 / 151.5, against 120.0 / 140.4 / 149.8 at 7ca5a55e. A relay sends more often, which takes back what it saves.

**Wrong guess.** I expected an unread second way to cost time only after a loss. It costs 1.3 ms at p95, mostly because a member had the sooner of two ways that are not in step.
A quicker first way buys that back for fewer wake-ups, since its datagrams are evenly spaced.

The simulator counts two wake-ups for a sum that follows at once, where receive offload might make it one. It was not kept, since it doubles the first way's datagrams.
Slowing the second way by half as much again made the last server 3 ms later in `stalls`.

**The limit.** The goal is within reach only by giving up a millisecond at p95 and three to the last server. A feeder gains nothing here. Half of its 1,400 wake-ups are frames for far cities, which wait nowhere.
