# Short asks, squads and a resting city

**Problem.** Control traffic grew with the fleet in three places. Each ask was about 90 bytes, reached its intake 2.6 times and cost it 3.4 µs, so seven intakes could lease about 15,000 edges.
One feeder polled its whole city, and every member asked the head four times a second. And an edge that lost three grants went unheard for up to half a second, which was the receipts' tail.

Figures are simulated at 10% loss, one run each. The push and the intakes' commits changed between some builds, so small differences say little.

## What an ask must hold

Nobody may summarise progress, or a stolen edge could forge it. But a city's edges have nearly the same progress, and can all sign one statement. The poll names the courier's *mark*.
An edge answers on the wake-up whose push brings it that far.

| Form | Bytes for each edge | Verdict |
|---|---|---|
| A full ask, with places shared in a batch | About 90 | Replaced |
| **An alias, 16 bits of time and a SipHash over the whole statement** | 15, and 17 for the grant | The rules of leases do not change, and a bad entry spoils only itself |
| The same, with the MACs combined by XOR | 7 | Not built. One thief, or one alias that the intake has forgotten, would spoil its squad's batch |
| One signature for all grants | None down | Not built. Every edge would check ten signatures a second, and its date would still have to be in them |
| Asking once a second | | Not built. The shortest lease lasts 1.29 s, and must outlast a change of intake |

Full asks remain for news, which is repeated at doubling gaps up to 16 s. Intakes tell each other of the rest in 13 bytes a server, and call for a full ask from anyone they do not know.
I first meant those *glimpses* only for counting. But an intake dates its first grant by them when a city turns to it, and without that the shortest lease lapsed. So they carry the whole time.

## Who carries them

| Tree | Verdict |
|---|---|
| The push's own, with each relay merging its children's asks | Not built. A city of 2,000 has five levels, each with its retries, on the way of every receipt |
| Couriers below a feeder, which merges their batches | Not built. A batch already fills a datagram, so merging saves none |
| **Squads of 48, whose couriers go to the intake themselves** | No new hop or message. A courier with no direct way goes through the feeders |

Members beyond the first squad ask the head 250 times a second in all. Each watches its own parents, and the head summons a suspect and whoever has a new place.

| A city of 2,008 in `large`, at 500 purges a second at most | Busiest feeder, % of a core |
|---|---|
| Before, in an earlier run at 20 purges a second | 100 |
| Squads | 30 |
| And resting members | 9 |

## Receipts

| `lossy`, 3 s | Servers, seed | p50 | p95 | p99.9, ms |
|---|---|---|---|---|
| Before | 1,500, 12 | 374 | 454 | 571 |
| Short asks, and answering polls without grants | | 398 | 474 | 499 |
| The same on the coded push | | 370 | 434 | 496 |
| With rounds of 100 ms everywhere; with `progress_ms = 70` | | 418; 394 | 498; 475 | 501; 552 |
| **Repeats for a member that missed a whole round** | | 366 | 424 | 448 |
| With `progress_ms = 70`, for 27% more bytes of asks | | 366 | 422 | 448 |
| With rounds down to 24 ms, for 41% more | | 352 | 422 | 430 |
| Before | 4,000, 11 | 388 | 477 | 578 |
| Short asks, on the coded push | | 374 | 437 | 485 |
| **With the repeats** | | 374 | 560 | 762 |
| The same | 4,000, 13 | 368 | 440 | 614 |

Quicker rounds at first made receipts slower, which showed the second defect. They now gain nothing at p95, so the goal of 400 is not a matter of asking more often.
By estimate, the 90 ms over the floor of 331 are a far city's round (40), its repeats (20), the push's lateness, and the wait for a report between intakes.

In the run with 560, several cities still had two heads from the start, which merged under the load. Their edges then changed couriers, which is the likely cause. In a run of 3 s, one stall decides the p95.

## Bytes

| For each purge and city, in `lossy` on 4,000 servers | Bytes |
|---|---|
| Asks | 19 |
| Grants | 6 |
| Between intakes | 10 |

The goal was 25 for all control, so leases alone miss it. The run begins seconds after the start, while every edge still repeats its news: by the count of full asks, that is about a quarter.
Most of the rest is the price of a receipt that waits for the unluckiest datagram: a far courier sends each batch four times. Fewer sends, or MACs combined by XOR, would each save about 4.

## The intake's time

I guessed 0.4 µs for a short ask. A profile of the simulator on 1,000 servers gave 1.9, with the glimpses and counts that go with it. Caches there are cold, so it is an upper bound: 18% of a core for each of seven intakes at 20,000 servers.
The MACs are under a tenth of that, and most is look-ups in four tables. One record for each process would be the next step. None of this has run on many real machines.

## At full size

`benchmarks/receipts/idle-fleet.toml` ran for 2 s on 20,000 servers at 330 sites. No server became unconfirmed. Intakes took 42% of a core on average and 82% at most, with short asks charged at 0.4 µs.
Every server missed `fast`, and receipts took 2.9 s at p95. The load began before routes had settled, and gossip between cities was 1.2 GB a second, against 0.1 for leases.
So it does not show the steady state. It does show that a mass start is costly: intakes got 110,000 full asks a second, and passed 41 MB a second on to each other.
