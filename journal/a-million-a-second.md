# A million purges a second

**Problem.** Once frames carried proofs, `flood` on 1,000 simulated servers refused 7% of its purges, and 408 servers missed `fast`. It had held on 600.
Five faults lay behind each other, and three of them showed only in runs of over 2 s or without loss.

All figures are simulated on the measured world, one seed each unless said. Times are in ms.

## The roofline

A purge takes about 9.2 bytes with its share of the headers and the proof, so a million a second are 74 Mbit/s. The ways take turns, so each carries 37. Parity adds a third between cities.

| Link of 1 Gbit/s | What it sends | Mbit/s before | Now |
|---|---|---|---|
| The intake's city | Six sites from the intake, and three from its feeders, now one | 890 | 690 |
| A feeder | Six cities on its way, its fellow, and ten edges, now six | 700 | 555 |
| A relay | Ten edges, now twelve | 370 | 445 |
| A leaf | Nothing. It receives 74 | | |

Repairs add about an eighth. So the first row was full, and the second nearly. The processor is the next limit: the simulator charges a relay 48% of a core, and a leaf 38%.

## Links

`flood` on 1,000 servers for 2 s. The floor's p95 is 113.8.

| Change | p95 / p99.9 | Miss | Busiest sender, Mbit/s | Changes of route |
|---|---|---|---|---|
| None | 125.4 / 637 | 51 | 986 | 785 |
| Feeders feed six edges, and relays twelve | 135.3 / 285 | 54 | 709 | 1,804 |
| That, and pulls rest between rounds | 144.8 / 310 | 196 | 803 | 3,168 |
| Those, and no parity | 122.4 / 327 | 16 | 558 | 38 |
| Those two, and five children for every site (4db815c) | 120.7 / 178 | 0 | 588 | 18 |
| **Those two, and one child for the feeders beside the intake** | 119.8 / 172, and 120.0 / 166 | 0 | 679 | 32 |

The first two changes made it worse, since more of the flood then reached the link that was really full. Five children for all cost up to 0.8 ms at the usual load on the built-in world.
Leaving out the second parent city in a flood, in place of parity, gave 278 misses.

**Pulls.** Each lost frame had a pull of its own, 880 a second from every server. On 300 servers:

| Rest after a round of pulls | p99.9 | Last server, p95 | Feeder, relay and leaf, % of a core |
|---|---|---|---|
| None | 154 | 147 | 55, 58, 46 |
| **Half a spacing** | 147 | 144 | 45, 50, 41 |
| A whole one | 169 | 187 | 41, 49, 40 |

Trains of 8, 16 and 32 datagrams in place of four saved a relay 3 to 6 points more, and cost 1 to 4 ms at p95.

## Queues that were not there

**Waiting for a beat.** With no loss, back-pressure slowed 100,000 purges a second to 70,000 on idle links. Most heads reported 4 to 13 ms.
I blamed the direct push, whose shorter path might set the base, but the reports were the same without it. Each city on the way adds a steady wait for its beat, and loss hides that by waking feeders more often.

| Cure | Result |
|---|---|
| No flood waits for a beat (d585236) | Cured, but in `flood` a feeder takes 46% of a core for 36, and an intake 55 for 37 |
| A queue begins at 20 ms | Cured, but a fleet with thin links is then 20 ms over its floor at the median |
| **A queue begins at three beats** | Cured, and both tests pass |

**Gaps.** A stream that had had some gap for 2.5 s on end counted as a full queue. At 10% loss a flood always has one, so every flood was halved in its third second.
All earlier figures came from runs of 2 s. Now a gap must itself last that long.

## A new plan

One seed held for 2.3 s and then had 77 misses, with no fault at all. A plan that was half a percent better had been adopted. Old parents linger, and cities whose advised parent has no route yet turn to the intake,
whose subscribers went from 12 to 29. In a flood a plan must now be 20 ms better, as it already had to behind a bad link.

## The default limit

| `limits.total_purges_per_s` | `overload`: servers that miss |
|---|---|
| 1,250,000 | 321 of 600 |
| 1,100,000 | None of 400 in one seed, and 3 in another |
| **1,050,000** | None of 400 in the first seed |

`flood` was the same at the last two. Back-pressure goes by the median city, and so does not see one full hub. The limit has to leave the hubs room.

## On real machines

At 200,000 a second the machines are the limit, and no link is: see [the proof](proof-on-4000-servers.md).
