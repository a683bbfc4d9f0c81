# On a link of under a megabit, gossip took room that catch-up needed

**Found** by `a_whole_city_on_a_link_that_the_push_half_fills_catches_up_in_time`, which other changes of timing tipped over 30 s.

**Cause.** Of that link's 100 kB/s, the push takes about 43, repairs 7 and gossip 6, which leaves chunks about 36. Gossip is meant to fill a twentieth, but a feeder never asked less than ten times a second.

**Fix.** The least is now five, which changes nothing above 1.3 Mbit/s. These are the seconds to catch up, rounded up. The test has the first five delays.

| Delay, ms | 20 | 30 | 40 | 50 | 60 | 55 | 65 |
|---|---|---|---|---|---|---|---|
| Before | 27 | 24 | 25 | 29 | 31 | 31 | 30 |
| **Five asks** | 24 | 24 | 24 | 26 | 29 | 29 | 30 |
| Half the room for the push | 26 | 24 | 25 | 28 | 30 | 29 | 30 |
| A quarter of the budget for pulls | 28 | 25 | 27 | 29 | 30 | 31 | 32 |
| Pulls may run 8 s into debt | 26 | 24 | 28 | 29 | 31 | 29 | 32 |
| A queue counts as deep for four times as long | 26 | 24 | 26 | 27 | 31 | 32 | 31 |
| Small frames wait twice as long | 26 | 26 | 29 | 29 | 32 | 31 | 34 |

**It is still marginal** at the longer delays.

**Cost.** Such a feeder learns of better routes half as fast.
