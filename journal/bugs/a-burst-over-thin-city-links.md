# A burst is slow over thin city links

**Found by** a model review, with a scenario of 40,000 purges a second, 10% loss, and 28 Mbit/s for each city in Europe. 0.2.0 had no miss in it. **It is still open.**

**A lead.** A feeder on such a link changes between thin and impaired every 20 to 200 ms, and so keeps taking its second copies back. It takes back its verdict when answers seem to overtake the frames.
By my reading they only seem to, because the standing queue has become part of each round trip.

**Failed attempts.** Each is a change of one line in `Health`. All were simulated once, on 600 servers for 5 s, and none was kept.

| Variant | Servers that miss `fast` | p99.9 of all, ms | The worst city's p95, ms |
|---|---|---|---|
| As it is | 47 | 1,059 | 864 |
| No answer counts as unqueued while answers have lately been late | 51 | 549 | 408 |
| In that time, no queue is taken for one further upstream | 66 | 696 | 512 |
| The verdict is never taken back | 83 | 1,773 | 1,920 |

The first two shorten the tail, but the worst city is then Hyderabad, outside Europe. So a thin city that drops its children may only move the miss to them. A mend would have to leave those a fast route, which a verdict on one link cannot.

**Test.** `known_issue_a_burst_is_slow_over_city_links_that_could_carry_it_several_times`.
