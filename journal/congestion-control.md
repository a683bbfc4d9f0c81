# One congestion controller

**Problem.** The bulk transport had a pace, a floor, a window and a "thin" verdict that fed each other. On [shared machines](shared-machines.md) they filled queues, and then starved single flows for many seconds.

**Wanted.** A rate is back within a second of its queue draining. Catch-up keeps shared queues short. Neither a busy host nor 10% loss passes for a thin link.

## The candidates

`benchmarks/transport` runs readers and sources through one bottleneck in virtual time, with 10% loss each way and a turn every 2 ms. The rivals are `quinn-proto` 0.11 with BBR and with Cubic, and the transport of 0.4.0.
Each cell is the share of the link that was used, and the wait in its queue at p95. One seed.

| Case | 0.4.0 | QUIC, BBR | QUIC, Cubic | **The new one** |
|---|---|---|---|---|
| An ocean, no loss | 80%, 0 ms | 83%, 50 ms | 66%, 0 ms | 78%, 0 ms |
| An ocean | 54%, 0 ms | 71%, 49 ms | 0%, 0 ms | 54%, 0 ms |
| An ocean, 30% loss | 39%, 0 ms | 44%, 24 ms | 0%, 0 ms | 38%, 0 ms |
| An ocean, 20 ms of jitter | 1%, 0 ms | 2%, 0 ms | 0%, 0 ms | 35%, 0 ms |
| An ocean, 150 ms longer than known | 5%, 0 ms | 30%, 11 ms | 0%, 0 ms | 15%, 0 ms |
| An ocean, after a flood | 24%, 50 ms, back in 1.8 s | 45%, 50 ms, back in 0.2 s | 0%, 50 ms | 30%, 50 ms, back in 0.7 s |
| A shared machine | 93%, 170 ms | 93%, 832 ms | 79%, 1 ms | 94%, 5 ms |
| A shared machine, 20 readers | 94%, 123 ms | 94%, 1000 ms | 94%, 9 ms | 96%, 12 ms |
| A shared machine, after a flood | 50%, 60 ms, back in 0.2 s | 62%, 60 ms, back in 0.1 s | 46%, 60 ms, back in 0.4 s | 57%, 60 ms, back in 0.1 s |
| 20 Mbit/s, 2 s of queue, 12 readers | 94%, 588 ms | 89%, 2000 ms | 69%, 5 ms | 95%, 30 ms |
| 20 Mbit/s, 2 s of queue | 92%, 376 ms | 92%, 588 ms | 12%, 0 ms | 93%, 9 ms |
| 20 Mbit/s, 2 ms of queue | 92%, 2 ms | 88%, 2 ms | 9%, 0 ms | 86%, 2 ms |
| 1 Mbit/s, 1 s of queue | 87%, 939 ms | 87%, 1007 ms | 92%, 227 ms | 86%, 87 ms |

The ocean is one reader and three sources, 80 ms apart on a gigabit, where 16 MiB under way is our limit. The shared machine is six readers and four sources on 300 Mbit/s, with 1 s of queue (60 ms for the flood).

Both ends together cost about 1 ns a byte here, and QUIC 4 to 5. That flatters ours: QUIC encrypts, while a node adds its tag outside the transport, for about 0.7 ns more.

**BBR uses a link best and is the worst neighbour.** Several flows fill any queue, and one reader in six got 4% of its share. Cubic keeps queues short only because 10% loss stops it.
I did not try the kernel's TCP: it has the same BBR, and cannot run in the simulator. QUIC with our controller inside would work, but it is driven by senders, who cannot divide one reader's share among its sources.

## The rule

A reader keeps a fixed share waiting in queues: 2 ms of its narrowest link, divided among its sources. The next window is the part of the last that did not queue, plus that share. This is FAST TCP's rule.
Its rate settles at the share over the queueing, so it has no memory that could keep it low, and readers behind one link get equal rates.

These lost on paper:

| Rule | Why not |
|---|---|
| A fixed target delay, as in LEDBAT or Swift | Any delay above the target that is not the reader's own stops it. That is why the floor had been added |
| A target that rises as the rate falls, as in Poseidon | Fair, but 100 ms of others' delay still leaves next to nothing. Learning that delay as the path's ratchets the queue up among many readers |
| A fixed share in bytes, as in Vegas | Right for one speed only: 2 ms of a gigabit is 2 s of a megabit |
| One window for all of a reader's sources | One slow source would slow the rest |

So the share needs the link's capacity. The pieces of an answer leave back to back, and their spacing on arrival gives it.

## What went wrong on the way

| Seen | Cure | Gain by itself |
|---|---|---|
| When a gigabit fell to 0.8 Mbit/s no two pieces got through together, so the old capacity stood and the link was offered 59 times its rate | Behind an overflow the share is the least, and a request that brought nothing counts as lost | Under 1.25 times |
| The median of seven trains was infinite where arrivals are stamped by the millisecond | The sum of 16 trains, less the slowest fifth | A standing queue of 600 ms fell to 200 |
| 20 ms of jitter looked like a queue and a thin link | Pieces that overtake each other measure jitter, which is subtracted | 0.2% of a gigabit became 38% |
| Jitter of 0.1 ms then doubled the estimate of capacity | The first millisecond is ignored | 20 readers' queue fell from 28 to 11 ms |
| A path 150 ms longer than known was a queue for ever | A delay of over 50 ms that stands is the path's, up to 300 ms | 1% became 15% in the first 8 s |
| After a flood, 200 Mbit/s across an ocean took 1.3 s to refill | Loss is forgotten when its queue drains, a burst's own queue does not hold growth back, and the pace leads the window | 0.75 s. Not measured apart |
| A thread that loses its core between reading the clock and sending looks like queueing and jitter | The least delay of two turns counts, and jitter rises by steps | With hosts frozen 80% of the time, the queue fell from 56 to 37 ms |
| On a full machine each end waits tens of milliseconds for a core, which the round trip left out | The window covers those waits | With a turn every 40 ms, 100 MB took 11.9 s for 16.6. At 25 ms, 8.3 for 7.1 |
| 80% random loss shrank the window | Loss counts only behind a queue | 6.4 to 8.2 s came within the 6 allowed |
| Intakes that hurried over a thin link sent every piece twice | They hurry only while the path is clear | 60 servers on 30 Mbit/s had taken 11.0 s, and took 8.2 with no haste |
| A lower least rate on very thin links | None. It slowed recovery, and was taken out | |

## What makes a link thin

A queue that catch-up met used to make the link thin, and so cost the push its copies. That was the whole regression on one machine. Now:

- **During a long catch-up the measured capacity decides.** The link is thin if the push would take two thirds of it. Otherwise catch-up takes what is left, and fresh purges keep their copies.
  **That is a trade.** Twelve scripted edges behind 19 Mbit/s take 16.1 s where they took 10.8, so that test's limit went from 14 s to 18. It now also demands 99% of fresh purges within 100 ms, but only from 2 s after the heal: until then eight feeders' first pulls and requests queue for up to 450 ms.
- **A link that the push itself overfills** passes no train. It shows as answers that are all late by the same time, of which many are lost.
  My first rule took any delay of over 600 ms for such a queue. `chaos` seed 5012, with a path 400 ms longer each way, then had 16 misses. Counting asks between answers in place of lost ones took 10% loss for an overflow.
- The old rule for a burst over a thin link, by frames that are late and have gaps, stays. It is overruled while a capacity is known, since after a heal it fires on any busy host.
  On 1,000 real servers, feeders still called their links thin 91 times. So it now needs eight gaps for three, or answers that are steadily late. On simulated busy machines 21 verdicts became 3.
  With 20 gaps, or steady answers alone, `thin-city` was found out seconds late.

**Repair was the other load.** Each feeder pulled the newest 512 frames of every stream, however old: 13 MB for eight feeders, beside a backlog of 16. It now stops at the first frame that is no longer fresh, which took that case from 17.1 to 13.7 s.
Behind a queue it waits for that queue, and pulls only short gaps.

| Case, simulated or scripted | 0.4.0 | Now |
|---|---|---|
| Europe's cities on 40 Mbit/s read 14 MB at 10% loss, 200 servers | 10.5 s, and 55 miss `fast` | 12.2 s, and none |
| Two feeders on 0.8 Mbit/s with 1 s of queue, both behind, five delays | Late even with one behind | 25 to 29 s, which is little to spare |
| `lossy`, `burst`, `burst-stalls` and five of the `thin-` and `-transit` scenarios, 200 servers for 8 s | No miss | No miss, and p95 at most 0.1 ms later, before the last changes |
| `chaos`, 200 seeds | 124 misses in 15 seeds | 167 in 15, and 162 with the rules of this section off |

## Real processes

`short.toml` on 142 servers, 132 of them cut off, seed 7, on one machine of 32 cores, without link-time optimisation. The two builds ran in turn, with catch-up as a swarm.

| Window | Catch-up | Miss `fast` |
|---|---|---|
| The controller's | 12.6 and 11.3 s; 21.0 while the hypervisor starved the machine | 0, 0; 132 |
| Fixed and large, with no pace | 12.6 and 12.7 s; unfinished while it did | 0, 0; 73 |

So the controller is not the limit there. The machine was 83 to 90% busy throughout, against 29% for the push alone. 0.4.0 had taken 14 to 16 s, and all 132 had missed.

## Left

- There is no scheduler that holds all three kinds of traffic in one queue. The push and repair leave at once from their own thread, chunks get the rest of the source's rate, and the bulk socket has a lower priority in the kernel, whose gain is not measured.
  A push that plans by capacity needs that capacity outside catch-up too.
- A queue of under 2 ms a reader shows only as loss, so catch-up can make it lose a third. A policer with no queue is not noticed at all, as before, and only `catch_up_mbit_s` spares it.
- Recovery takes about nine round trips, so over a second beyond 100 ms.
- Dozens of readers behind one link can keep 50 ms of queue, take it for the path, and add up to 300 ms more.
- A thin link is tried with all copies every 20 s, and a deep queue then fills for some seconds.
