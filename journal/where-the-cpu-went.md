# Where the CPU went

**Problem.** In `lossy` on real processes, [an intake took 44% of a core and a feeder 16](what-the-new-push-costs.md#a-second-comparison), against 33 and 13 in 0.4.0. The simulator showed hardly any of that.

**Outcome.** An intake's whole rise is that it commits three times as often. A feeder's follows its wake-ups, and nearly half of it is the second way into intakes. Neither is slow code.
Five small savings were kept, which change no datagram. Together they gain less than runs differ, so **the gap is still there**. [Two changes of behaviour](#what-would-close-the-gap) close most of it, and are not in the product.

## By thread

`benchmarks/push/threads.py --seconds 9 --servers 120 --world W --seed S` ran on each build in turn, with seeds 92401 to 92403. The machine had 32 AMD EPYC cores and ran nothing else, and no build had link-time optimisation.
Figures are percent of a core, and the median of the three runs.

| | 0.4.0 | f54be975 | Turns on a core in a second |
|---|---|---|---|
| An intake's log writer | 3.3 | **8.5** | 633, then 1,808 |
| Its protocol thread | 19.6 | **23.8** | 1,624, then 1,601 |
| Its HTTP threads | 7.2 | **8.1** | 773, then 891 |
| Its bulk thread and the rest | 2.7 | 2.0 | 539, then 374 |
| An edge's protocol thread, over all roles | 8.0 | **9.3** | 763, then 901 |

0.4.0 spaced its commits by a sixth of the round trip to a majority. Now there is one on each beat. Each costs two syncs, a vote to each intake whose frames it holds, and a round of answers to publishers.
An edge's turn costs 103 µs, against 104. It just has more of them.

**Wrong guesses.**

- *Cheaper syncs.* On a busy virtual machine with ext4 and no journal, a small write and its sync took 169 µs of CPU as an append, 161 into zeros, and 162 with `O_DIRECT | O_DSYNC`. `O_DSYNC` alone took 218. So only their number counts.
- *The emulator.* Its timers do not explain the wake-ups. The simulator has no such timers, and counts 1,460 a second for a feeder among 200 servers, where real ones have 1,490.
- *The code's arithmetic.* It was 2% of an edge's protocol thread. Sending is 13% there and 19% at an intake, allocation 7%, and receiving 4%.

## What was removed

These are shares of the protocol threads' samples in `perf record -e cpu-clock`, in two runs each of 30 servers on a full machine. The last row is from the runs above.

| Change | What is counted | Before | After |
|---|---|---|---|
| A batch's last bytes are multiplied by table, not bit by bit | `add_multiple`, at edges | 2.3, 2.0 | 1.6, 1.6 |
| Downloads are not polled while there are none | `Fetcher::poll`, at edges | 0.9, 0.9 | 0.5, 0.4 |
| The log's topics are searched only while an event is held | `EventLog`, at edges | 0.6, 0.6 | 0.2, 0.2 |
| Offers, reports' proofs and the roster's cities allocate less | The allocator, at intakes | 6.9, 7.1 | 6.0, 6.1 |
| | The same at edges | 7.4, 7.3 | 7.1, 7.5 |
| An idle bulk thread sleeps once for each turn | Its percent of a core at edges, and its turns | 0.14, 44 | 0.10, 24 |

The lab's clock causes most of those idle turns, so a deployed edge gains less from the last. Seeded simulations of `lossy`, `chaos`, `changes` and `thin-cities` give the same reports as before, byte for byte.

## What would close the gap

The same runs, by seed. Times are in ms. The last three rows are each one change from the third. No check failed, and the p95 to the last server was 141.3 to 141.6 in all.

| | An intake | A feeder | A leaf | Acknowledgement p50 | p95 |
|---|---|---|---|---|---|
| 0.4.0 | 33.6, 32.8, 32.7 | 13.2, 13.1, 13.2 | 4.4, 4.4, 4.4 | 109, 109, 109 | 181, 181, 180 |
| f54be975 | 42.6, 42.0, 42.9 | 16.0, 15.6, 16.1 | 4.5, 4.4, 4.5 | 96, 95, 97 | 172, 172, 172 |
| **With the five savings** | 43.0, 41.6, 44.0 | 15.8, 15.1, 16.4 | 4.5, 4.2, 4.6 | 95, 95, 95 | 173, 172, 172 |
| A commit on every second beat | 33.9, 34.1, 37.7 | 15.0, 14.9, 16.2 | 4.1, 4.2, 4.6 | 101, 100, 100 | 176, 175, 175 |
| On every third | 32.2, 32.6, 33.6 | 15.2, 15.2, 15.7 | 4.3, 4.2, 4.4 | 103, 104, 103 | 177, 178, 177 |
| A beat's spacing on an intake's second way | 42.0, 42.1, 41.6 | 14.7, 14.6, 14.6 | 4.4, 4.3, 4.4 | 97, 96, 97 | 173, 173, 172 |

The first two multiply `BEAT` in `Writer::next_batch`, and the last is in `Overlay::spacings`. That one was meant for intakes, but it is feeders that gain. A feeder asks its own parent for the least spacing that any child wants, so an intake's hurry spreads up the tree.

They are left out only because the simulator's whole suite has not run with them. The simulator charges nothing for the log's thread, and credits every second beat with under 2% of a core where real intakes gain 6 to 9.
`scoreboard.py` on 360 servers, with seeds 92421 and 92422, had no server miss `fast`:

| | Last server p95, `lossy` | `stalls` | Its p99.9 in `stalls` | A feeder's CPU, `lossy` |
|---|---|---|---|---|
| As it is | 141.6, 141.9 | 148.2, 143.7 | 198, 183 | 10.9, 10.8 |
| Every second beat | 141.4, 141.6 | 146.8, 145.3 | 197, **350** | 11.1, 10.5 |
| The slower second way | 141.3, 141.4 | 145.7, 143.3 | 180, 177 | 10.5, 9.7 |

The 350 was not traced.

**Both together** are in [`benchmarks/push/fewer-commits.patch`](../benchmarks/push/fewer-commits.patch), against 581744e5. It spaces an intake's second way by a beat, and commits by a sixth of the round trip to a majority, between one beat and three.
They ran in turn with 0b3e760c, with seeds 92431 to 92433. The host was crowded in the first pair, and in the second run of 0b3e760c.

| | An intake | A feeder | Acknowledgement p50 | p95 | Last server p95 |
|---|---|---|---|---|---|
| 0b3e760c | 47.9, 44.8, 42.5 | 17.2, 16.4, 15.5 | 99, 96, 98 | 173, 173, 173 | 142.3, 141.6, 141.5 |
| With both | 37.0, 32.4, 32.8 | 15.8, 14.5, 14.6 | 105, 105, 104 | 179, 178, 179 | 142.2, 141.5, 141.5 |

So an intake is level with 0.4.0 and still acknowledges sooner, while a feeder stays 1.4% of a core above it. With both, no server missed `fast` in six simulated seeds each of `lossy` and `stalls`, on 600 servers.
The last server's p95 in `stalls` was 143.6 to 155.4. Only two seeds have a baseline: 150.1 and 147.0 against 150.9 and 147.8, and at p99.9 **199 and 221** against 178 and 202. `sparse` and `burst` have no result.

**Why the release goes without them.** They would cost about 8 ms of every acknowledgement, which is now within 2 ms of its goal, and would save a tenth of a core on seven machines. A feeder would still take over twice its goal.
And the later p99.9 under stalls was never traced. The patch is worth another look where an intake's core is the limit, as it is in the large world.

**Not tried.** `ppoll` sets a timer anew for each sleep, which a `timerfd` would spare when a datagram comes before the beat. The lab cannot show that gain, since its emulator delivers by timer.
