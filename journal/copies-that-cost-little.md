# Copies that cost little

**Problem.** The new link layer saved bytes by counting copies, and paid in latency even where the bytes were worth nothing.
A test of fresh purges beside catch-up had become an expected failure, and `burst-stalls` had a longer tail.

All figures are simulated, one run for each seed. Times are in ms. The simulator's prices changed on the way, so compare only within a table.

## Beside catch-up

Europe is back from a split on 30 Mbit/s, with 10% loss and 100 purges a second. I expected the cause to be in the pulls, as an earlier trial had.

| 60 servers, seed 0 | Misses | The worst server's p95 / p99.9 |
|---|---|---|
| Before | 13 | 211 / 1,094 |
| Repairs get the whole pacer, not an eighth | 11 | 212 / 750 |
| And probes and far offers go on during catch-up | 0 | 162 / 306 |
| And the push's room is not halved | 5 | 179 / 446 |
| Only this: the push may use a tenth of its room, however many copies that is | 0 | 136 / 271 |
| That, and the whole pacer | 0 | 136 / 142 |
| That, and probes (at the new prices, as is the next) | 0 | 137 / 178 |
| **The tenth and probes, with repairs held to an eighth** | 0 | 135 / 148 |

So the cause was the limit of 1.5 copies beside a backlog. It took the second way and most sums from streams that fill under 1% of the link.
The halving stays, since no pacer sees catch-up. I also deleted the eighth, and had to put it back: a city on 0.8 Mbit/s then caught up 2 s later, and `a_whole_city_on_a_link_that_the_push_half_fills_…` failed.

The test also wants hits 11 s after the heal, and its seed then took 11.3. Cities with an intake were last. They kept 8 Mbit/s from catch-up for reports that took 1.5, though catch-up already yields to a queue.
With the whole link, seeds 0 to 2 take 10.9, 8.5 and 9.9 s, against 11.3, 8.9 and 10.1. **That is little margin.** The bytes alone need about 4 s, and few of them came in the first 3. Why was not traced.

## Announcing between cities

| `burst-stalls`, 400 servers, 2 s | Seed 1: p99.9; last server's p95 | Seed 2: the same; misses | Bytes |
|---|---|---|---|
| Before | 149; 178 | 170; 199; 4 | 55 |
| A gap's retries do not hesitate | 145; 180 | 166; 200; 4 | 55 to 56 |
| That, and nothing is announced inside a city | 146; 169 | | 56 |
| That, and nothing is announced between cities | 140; 150 | 139; 152; 0 | 61 to 62 |
| Four changes to pulls, and runs that were pulled are copied | | 158; 194; 4 | 55 |
| **Between cities only spares announce** | | 139; 151; 0 | 56 |

No way of pulling made up for the copy. An announced run needs a round trip, and a repair has no sums, so a run of five datagrams often needs two.
Spares give most of the saving: a calm `burst` takes 47 bytes, against 41 before and 63 with no announcing. Its worst server's p99.9 in seed 1 went from 474 to 143.

From 80,000 purges a second, second ways announce as before, since a copy then takes over 1% of a gigabit. **So under such loads the first stall on a route still costs those pulls.** That threshold was argued, not searched.

**`sparse` was not changed.** Its worst server's p99.9 is the slowest single delivery of the run, 297 ms in seed 1. That one was the last hop inside a city, and a pull brought it after 164 ms.
The likely cause is a long spell on both ways, which only gossip reveals. I did not show that the link layer made it more common.

## After a burst on a thin link

| Copies beside a backlog | Thin world's slowest purge, seeds 0 to 2, s | Runs that lose a lease | Misses there | Thin sites, seed 2: slowest; misses |
|---|---|---|---|---|
| **1.5** | 8.9, 9.3, 6.4 | 2 | 2, 0, 1 | 5.7; 1 |
| 1.25 | 6.4, 7.6, 5.2 | 1 | 2, 1, 1 | 4.7; 0 |

In an earlier build, seed 1 of thin sites had 1, 2 and 3 misses at 1.5, 1.25 and 1.1. Fewer sums can save the lease, but cost fresh purges.
At 1.25 Helsinki missed in seed 1, where a test forbids that, so 1.5 stays. The choice should follow the age of the lease, which parents are not told.

## A region that shrinks at once

`thin-cities` on 500 servers still misses in most seeds. The late purges are those of the first 300 to 600 ms, while transit cities overflow and their children have yet to leave. The promise allows 400.
New Delhi's trace showed two phases. For 300 ms it pulled from Pune, 100 ms late. Then its asks in vain made it back off, and frames were 300 ms late. None of these gave a gain that held over seeds.

| Misses | Seed 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| As built | 0, in an earlier build | 4 | 3 | |
| No hesitation, asks of the other feeder are no waste, and a near city is asked before a far parent | 17, in that build | 25 | 3 | |
| Sums between cities are planned for 12% loss at most | | 19 | 0 | |
| The backoff does not shrink a thin link's room | | 2 | 3 | |
| That, and it rises by one step, not two | 8 | 0 | 0 | 8 |

Asking a near city first also failed `a_whole_city_on_a_link_that_the_push_half_fills_…`. The next lead is for a parent to see from its children's loss that its own link is full, before any train has measured it.
