# A city with an intake is slow on two megabits

**Open. Found by** [`chaos`](../what-chaos-still-misses.md#links-of-a-few-megabits).

**How it shows.** With Frankfurt capped at 2 Mbit/s and 100 purges a second, Sydney's two servers have a p95 of 183 ms. Their floor leaves about 20 ms, and the full link's queue is 50.

**Attempts.** The idea was a quieter protocol on a full link. To find the most that it could gain, each cut was made on every node from the start. One simulated run each, and none was kept.

| Variant | Servers that miss | The worst p95, ms |
|---|---|---|
| As it is | 2 | 183 |
| A quarter of the periodic reports | 2 | 185 |
| And votes 25 ms apart | 2 | 186 |
| No direct push | 2 | 187 |
| All three | 2 | 184 |
| One parent for each stream | 2 | 189 |

So none of these empties the queue. A real mend would also be later than they are: the intake found its link impaired 0.7 s after the cap began, and the feeders after 1.2 and 1.6 s.
Cutting the leases' traffic, and all the cuts together, were not tried.

**Test.** `known_issue_a_city_with_an_intake_is_slow_on_two_megabits_however_few_the_purges`, in `lab/sim/tests/simulated`.
