# Winning back the tail, and what it costs

**Problem.** After the push's code and routes were replaced, [the last server was later and nodes took more CPU](what-the-new-push-costs.md).
[The bug's entry](bugs/far-servers-lost-their-margin.md) has the first causes. This one has the routes, the stalls and the costs.

**Outcome.** No server missed `fast` in the final runs. The last server is level with 0.4.0 in `lossy`, sooner in `sparse` and `burst`, and up to 6 ms later in `stalls`.
CPU on real processes is still above 0.4.0, the pooled p95 is 0.8 ms later, and no goal for CPU or bytes is met. [The comparison](what-the-new-push-costs.md#a-second-comparison) has the figures.

Figures here are simulated by `benchmarks/push/scoreboard.py`, on 360 to 600 servers of the measured world, for 2 s. A cell lists its seeds' results. "Last" is the p95 to the last server, in ms.
The code changed between tables, so compare only within one. Seeds differ by several ms in `stalls`.

## Routes that settle

Printing each move of Buenos Aires showed Osaka's intake with 19 to 35 children on its 12 places, swinging for seconds. News is a round trip old, so many arrive at once.
One more child trebles a toll of the eighth power, and so they all left again, the heaviest too.

| Changes of route in `burst`, built-in world, 140 servers | Moves | A feeder's CPU, % | Bytes |
|---|---|---|---|
| Half of the toll drives a child away, and spares' weights are left out | 4,422, 2,496 | 16.0, 14.7 | 75, 68 |
| The same, with weights that follow six times as slowly | 12,875, 11,826 | 19.3, 19.5 | 81, 84 |
| The first, with a fifth of the toll | 212, 573 | 11.8, 12.4 | 57, 56 |
| The first, with a twelfth | 26, 101 | 11.3, 11.1 | 52, 54 |
| The first, with weights as they were | 133, 139 | 12.8, 13.0 | 56, 54 |
| **A tenth, and weights as they were** | 20, 20 | 12.0, 12.6 | 55, 54 |

A move also costs 2 ms over the mover's weight. At 3 ms that alone took three seeds of `stalls` from 2,035, 734 and 487 moves to 323, 437 and 218.
An intake's toll is now 15 times a feeder's, which took the busiest sender from 88 and 83 Mbit/s to 77 and 76. With it, a city weighs more while tolls keep it late. The two brought the moves back to 105 and 38.
On the measured world there were still about 400 in a run, where 0.4.0 had under 25. Those last runs had a feeder's toll at 12 ms, which then went back to 4, since it kept children from a parent that had recovered.

**Wrong guesses.** Slower weights made it worse. And leaving out the weight of a child that only takes a spare looked like a correction, but made routes flap. Why was not traced.

**An auction lost, narrowly.** In c0dfa0f6 each child bids what it would lose by leaving, and a full parent's price is the lowest bid that has a place. Set `AUC=0` there for tolls.

| | Moves in `lossy` | Last in `lossy` | Busiest sender in `burst`, Mbit/s |
|---|---|---|---|
| Tolls | 153, 309 | 141.7, 142.6 | 86, 88 |
| Bids | 3,251, 2,864 | 141.6, 141.7 | |
| Bids, a mild toll and a cost for each move (`SOFT=4 MG=5`) | 290, 200 | 143.0, 141.6 | 77, 82 |

That is too little for two more fields on the wire, and a second mechanism beside the toll that thin links need.

## Stalls

With each server stalled a twentieth of the time, about a fifth of all frames meet some city whose two feeders are both stalled. Traces showed three more faults.

- Standbys asked their nearest cities in turn, which are often fed through theirs. The head now names the best *stand-in* for each stream.
- A feeder left a gap to its fellow for three round trips, though that had stalled.
- The latest cities were Lima, Honolulu, Riyadh and Bogota. They are not far from the intakes, and so had no spare, but they are far from any other city. A feeder now has a spare if two tries of a pull would be too late.

| Seeds 1, 3 and 4 | Last in `stalls` | Bytes |
|---|---|---|
| With the graded spacings below | 152.6, 160.9, 153.2 | 234, 241, 228 |
| Stand-ins for standbys, and gaps not left to a silent fellow | 154.2, 162.7, 154.8 | 257, 241, 237 |
| And a cost for each move | 148.9, 155.9, 157.3 | 235, 232, 237 |
| And spares for remote cities, with a site's two ways kept further apart | 148.8, 145.8, 148.8 | 247, 246, 247 |

So the first two did nothing for p95. They took the last server's p99.9 from 278, 327 and 270 to 193, 230 and 208.

## Costs

Counting what woke each thread in `lossy`, a second:

| | Pushes | Timers off the beat | The beat | Asks and answers | The rest |
|---|---|---|---|---|---|
| An intake | 1,620, of which 1,430 from its own city | 1,340 | 250 | 150 | 650 |
| A feeder | 720, of which 600 for far cities | 400 | 260 | 150 | 50 |
| A leaf | 200 | 30 | | 20 | 5 |

An intake commits only on its beat, so it now reads frames then. That took it from 38 and 29% of a core to 27 and 20. **Real processes did not bear this out.**
Their wake-ups fell below 0.4.0's, but they receive half as many datagrams again, and sync up to three times as often.

Spacings between cities now follow the time that is left. These variants of c0dfa0f6 show the trade-off, in seed 1. All but the first have spares only from 126 ms on.

| For cities 106 to 122 ms away | `lossy`: p95 | Last | A feeder, % | Bytes | `stalls`: last |
|---|---|---|---|---|---|
| No wait, and 4 ms for nearer ones | 118.9 | 141.7 | 12.2 | 233 | |
| No wait, and 8 and 16 ms for nearer ones, with bids | 119.1 | 141.9 | 12.0 | 185 | |
| No wait on the first way, and 8 ms on the second | 120.1 | 142.0 | 10.0 | 175 | 156 |
| 3 ms on both, and prompt | 120.8 | 142.4 | 10.6 | 171 | 166 |
| On the beat | 121.7 | 142.1 | 8.4 | 169 | 169 |
| 2 ms, no sums on second ways, and 24 ms for near ones | 120.9 | 157.3 | 11.2 | 165 | 221 |

What was kept is no wait on the first way and a beat on the second, with all spares. It saves a feeder about 1% of a core for 0.6 ms at p95, and the remote cities' spares took back half of that.

**The limits of this design.**

- **Bytes.** All else but the push takes about 55 for each purge and city, and two bare copies 42. That leaves 23 of the 120 for headers and sums, where the urgent feeds alone take 75.
- **A burst.** Spares only for the farthest gave 39 bytes, against 54. But at the usual load that made the last server about 10 ms later in `stalls`, and real machines stall most in a burst.
- **A feeder.** Its beat and asks cost 2% of a core, and its datagrams 3. The goal of 6 then leaves 200 wake-ups for 600 urgent frames.
- **A leaf** is [as it was](a-second-way-left-unread.md).

**Not built: a spare that sleeps.** A parent's fellow could hold each frame for 12 ms, and send it to the parent's children only if it has not heard from the parent by then. By estimate that saves 25 to 40 bytes, and 14 in a burst.
