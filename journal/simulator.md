# The simulator's design and speed

**Problem.** At 4,000 servers, `lossy` is 2.6 million datagrams and 10 million applied frames for each simulated second,
all through production code. That is about ten seconds of CPU, so one thread would not do. Yet a seed must replay
exactly, whatever the number of threads, or a failure could not be studied.

## One shard for each city

Inside a city a datagram takes 0.15 ms, and between cities at least 2.3 ms. So a city is a shard with its own agenda,
random numbers and queues, and never needs to roll back. Publishers live outside all cities and act between rounds.
Finer shards would have to meet every 0.15 ms, in which time a node has had one input at most. For the same reason,
handling a node's inputs in batches for the sake of the CPU's cache was dropped without a trial.

Two ways to keep the cities in step were built:

- **A barrier** every 2.3 ms (up to commit 88c2ace). Everyone waits for the slowest city 435 times a simulated second,
  and on a shared machine for whichever thread has lost its core.
- **A horizon for each city** (b0a06de, kept). A city runs up to the earliest time at which anything from a neighbour
  could reach it, and all meet every 25 ms. For this the order of events had to stop depending on when they reach an
  agenda: each now carries a rank made of its author and that author's count.

`sim lossy --seconds 3 --settle 0`, 4,000 servers, 32 cores of an AMD EPYC that other work was using too:

| Four runs each, alternately, at a load average of 45 to 100 | Wall time, s | CPU time, s |
|---|---|---|
| Barrier | 16, 40, 38, 40 | 110, 83, 85, 77 |
| Horizons | 14, 15, 26, 24 | 86, 71, 68, 76 |

With horizons, the whole `long-split` (375 simulated seconds) took 783 s and 40 GiB under the same conditions, and 1,023 s on
12 threads. Ten seconds of `lossy`, with the 35 s of settling that the checks need, took 90 s at a load average of 80 to 107, for
259 s of user and 164 s of system CPU. No run had the machine to itself, so the aim of 20 s on 32 idle cores is not shown.

The price is that publishers hear of refusals and receipts up to 25 ms late. The receipt's p95 rose from 678 to 685 ms, and
the latency figures did not move. Worlds under 500 servers, which include all of `chaos`, meet every 5 ms.

In a profile, the simulator's own work (agendas, links, the latency measure) is about a sixth. The rest is the
protocol, mostly waiting for memory, and the kernel handing out fresh pages. The largest city bounds the speed-up: Washington has 4% of the servers and an intake. During
the catch-up of `long-split` nearly all the work is in a few European cities that are 2 to 5 ms apart, and three cores were busy.

## Spells of loss without state

A real process must know whether a pair of cities is in a spell of loss without asking anyone. So time is cut into ticks, a
hash of (seed, pair, tick) says whether the link draws its state afresh in that tick, and the state now is the last draw,
found by walking back. That is exactly Gilbert's two-state chain. The first hash was a random generator's first output for
consecutive seeds. The share of loss was right, but the test of the spells' mean length failed, and SplitMix64 mended it.

## How much does a passing seed prove?

The checker believes only what readers saw, and readers watch one purge in 50 ms. To see what slips by, rules were removed
from the protocol one at a time, and 150 seeds of `lab/sim/tests/simulated/intakes-under-fire.toml` were run. The audit
(see `docs/developers/simulator.md`) judges every acknowledged frame against true time instead.

| Rule removed | Seeds that fail the checker | With the audit too |
|---|---|---|
| None | 0 | 0 |
| Allowing for clock drift | 0 | 6 |
| Recovering only from a majority of recovered intakes, or from all | 1 | 1 |
| Confirming only on recovered intakes' answers | 0 | 1 |
| Holding what a peer reported before counting its answer | 2 | 27 |
| A restarted intake waits out old leases before it vouches for receipts | 4 | 5 |

So the audit stayed. The table also shows the limit: two real bugs showed in one seed of 150, and rarer ones need the model check.

## What it found

No run here served a stale copy. Most failures were edges that lapsed or emptied their caches for nothing, because
the last resort starts after 25 s of chasing a goal, and several things could set a goal that was out of reach.

| Symptom | Cause |
|---|---|
| Leaves far from any fault became unconfirmed | One very late report raised the goal. It fell again, but a relay's demand for a chunk kept the highest goal it had seen. |
| `no-over-purge` failed in 6 of the first 1,000 seeds | An intake that heard its peers but could not fetch from them passed their positions on as the goal. |
| The same, in a city with round trips of 14 s | A goal was dated from its answer's arrival, not from the request. |
| After a split longer than retention, the majority's edges flushed too | The cut-off intakes' refused frames had expired, and everyone was told that frames were gone. |
| A wiped intake waited 15 s for its seat, and after a first fix 4 s | Late reports from its dead predecessor, and then late reports about that one. |
| On a link of 3.5 times the purge rate, catch-up never moved | The push's copies filled the queue. |

Two alarms were false. In seed 463 an intake acknowledged while it had no route to a majority at any one instant: its frames
had left under one partition and the votes came back through another. In four seeds the simulator took a new edge's first
skip for its start, though an edge may skip again until it is first confirmed.

After those fixes, `sim chaos --seeds 0..5000` had no safety failure, in about 18 minutes on 12 shared cores. Of the other promises:

- One seed, 3459, misses `not-hiding` and `catch-up`. Fifteen seconds of 90% loss make a city's edges forget every node that they
  knew. A partition then cuts their direct path to the only intake, and they revalidate for 47 s although a detour exists.
  That has since been mended too, and the seed is a test.
- 12 seeds miss `accepts` and 208 miss `fast`. The three `accepts` misses that were studied came just after a fault had ended, such as
  a slow sync still in progress. The `fast` misses were not studied one by one.
