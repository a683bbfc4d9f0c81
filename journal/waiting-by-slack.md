# Each stream waits by its own slack

**Problem.** A real server's turn costs about 74 µs and a signature check 33. At 3,000 purges a second a leaf took 260 turns and 1,100 checks a second, and a feeder 1,140 and 1,540.
Any urgent frame took every waiting stream along, so each datagram brought several short runs. The two ways cut their runs at different frames, so both were checked.

Figures are simulated on 600 servers of the measured world, for 2 s, seed 0, one run each. "Last" is the p95 to the last server, and "worst" the worst server's own p95.
The code changed elsewhere between the tables, so compare only within one. Seeds differ by several ms in "last", and by 4 ms in the median acknowledgement.

## The design

One number steers a stream at a site, its *spacing*: a third of the time left before 142 ms, or nearly half at a near site. A feeder asks its parent for the least spacing of all the sites behind it.
So the intake learns its farthest site's, and seals that seldom, between 2 and 5 ms.

Waits at each hop would add up, and two ways with timers of their own never agree. So runs are cut by the stream's own clock. The first frame of each window of stamps ends a run, and windows are powers of two.
That frame waits at no hop between cities, and both ways carry the same run. No clock offset is needed. I first meant to send at each window's end by an estimate of the transit time, but the last frames of a window would often have come just after that.

Inside a city a run that has ended waits for a more urgent stream's datagram, since a turn costs more than a check.

| `lossy` | p95 | Worst | Leaf: turns, checks | Feeder: turns, checks | Frames |
|---|---|---|---|---|---|
| 21505762 | 120.8 | 143.2 | 262, 1,091 | 1,141, 1,542 | 2,441 |
| Streams wait apart, cut at windows, and the second way in a city is slower | 121.4 | 142.4 | 247, 688 | 1,044, 1,280 | 2,433 |
| And a run that is nearly due leaves on any turn, in place of on the beat | 120.2 | 142.8 | 273, 689 | 1,055, 1,267 | 2,435 |
| And a feeder rests 6 ms from its last push, and small frames are sealed no sooner than others | 120.9 | 141.3 | 256, 675 | 828, 1,175 | 2,022 |
| And [one check for a run](one-check-for-a-run.md), with slightly wider spacings at far sites (ac362523) | 121.2 | 141.2 | 228, 601 | 816, 1,119 | 2,023 |

## How much slack to spend

The pooled p95 is decided by pairs whose floor is 108 to 118 ms, which here is Japan and Europe. Those also set most leaves' turns. So half the CPU and a p95 within 6 ms of the floor of 115.2 exclude each other.
Cost comes before the last millisecond. The farthest sites, which decide the promise, wait no longer than before.

| `stalls` | p95 / p99.9 | Last | Worst | Leaf: turns, % | Feeder: turns, % |
|---|---|---|---|---|---|
| 21505762 | 122.4 / 144.8 | 155.7 | 145.2 | 242, 9.1 | 1,079, 22.4 |
| A sixth of the time left (ac362523) | 122.2 / 142.7 | 152.7 | 141.8 | 208, 6.4 | 794, 18.1 |
| Half of what is left before 130 ms, fewer spares, and seals of 3 ms | 124.0 / 146.1 | 163.9 | 145.4 | 180, 5.0 | 637, 14.3 |
| The same, with no sums on second ways | 124.2 / 149.1 | 170.4 | 145.6 | 183, 5.0 | 647, 14.3 |
| The same as the third, with a second way in a city at half the pace, and none near an intake | 124.9 / 155.8 | 183.7 | 144.4 | 167, 4.7 | 649, 14.3 |
| A third of the time left, and fewer spares | 125.4 / 148.8 | 169.2 | 142.4 | 152, 4.9 | 612, 14.3 |
| And the whole spacing between cities, not 70% | 125.9 / 149.1 | 166.4 | 141.8 | 153, 4.9 | 600, 13.5 |
| **And seals by the farthest site** | 125.9 / 146.5 | 168.8 | 143.0 | 151, 4.4 | 566, 12.6 |

The rows from the third on also have cheaper frames, which is worth about one point on a leaf. In `lossy` the last row gave 125.0 / 142.4 and a worst of 142.9, with 4.6, 6.0 and 13.1% for a leaf, a relay and a feeder, against 9.5, 11.5 and 23.3.
In `sparse` p95 / p99.9 went from 118.6 / 141.8 to 119.5 / 142.3, and the last server from 146.4 to 153.5. Acknowledgements take 2 ms longer. `--tune city_spacing_us=5000` caps every wait.

**Wrong guesses.**

- I let the intake find its farthest site among its peers' profiles. It hears few of them, sealed every 6 ms, and put Auckland at 146 ms. Only the number that is passed up the route knows them all.
- Lone sums on a busy second way look idle. But each packet announces the next, and without that nobody probes a silent parent: "last" went to 191.
- Windows of 4 ms for urgent feeds raised the p95 by 1 ms and saved no turn.

## Long runs

Only a run's last signature is passed on, so a run counts once it is whole. One of several datagrams nearly always lacks one at 10% loss, and members pulled it before the slower second way came.
A first way in a city now has sums, a long run ends with one, and a gap is left to the other way for three fifths of its spacing. Together those took pulls in `burst` from about 18,000 to 2,700, though [fewer pulls](repair-under-load.md) landed between the two runs.
In `large` on 120 servers they alone took pulls from 42,199 to 1,523, and a relay's turns from 654 to 454.

With no second way in a city above 600 kB a second, a leaf there took 12.7% for 13.7 and a relay 15.6 for 19.1. But one server missed, so it was not kept.

## A node that is short of processor time

`burst` for 3 s with 20 servers to a machine, seed 7. The commit "Try ways to push less while short of processor time" has the variants.

| | 1.5 cores: misses, p95 / p99.9 | 1 core |
|---|---|---|
| A turn reads 32 datagrams | 38, 132 / 1,485 | |
| And spacings are at least thrice the node's own wait | 36, 129 / 1,184 | |
| A turn reads 256, and long runs have sums | 0, 127 / 151 | 92, 187 / 726 |
| And spacings are at least four times the wait | 0, 126 / 148 | 93, 189 / 754 |
| **A turn reads 256, and a node that waits 6 ms sends no second ways** | | 66, 155 / 252 |
| Both | | 64, 150 / 241 |

I expected wider spacings to be the cure. But a node that waits for a core already takes and sends all that has gathered in one turn, so only the work for each frame and byte is left. A second way is half of that.

Over 8 s the final code has no miss on 1.5 cores, and 63 on one. There the simulator's charges for frames and bytes alone fill about two thirds of the core.

## Thin links

A near site on a thin link spent the time that it needed for queues and pulls. It now waits an eighth of what is left. In three seeds of the thin sites' test, Oslo's p95 went from 155, 267 and 118 ms to 90, 163 and 91.

Two tests became known issues. In `thin-hub` for 1 s, three seeds gave a p95 of 133.4, 128.3 and 131.6, against 127.4, 125.9 and 127.0 before, and five servers missed in the first. Its link queued for up to 27 ms in the first 200 ms.
Sums took a fifth more of it, perhaps because a seal of two uneven frames has sums as long as the longer. And a city with room only for the purges had kept up only while its link was measured too high.

## Real processes

31 servers and seven intakes ran in turn with 23fc18e8, without link-time optimisation, on eight cores that other work kept 83 to 97% busy. So the latencies say nothing, and both builds missed in `burst`.
Waiting for a core also saves turns, which flatters both. These are the protocol threads' percent of a core, with all other changes up to this design's last.

| | Leaf | Relay | Feeder |
|---|---|---|---|
| `lossy`, 23fc18e8 | 5.7, 5.9 | 8.0, 8.4 | 16.3, 15.4 |
| `lossy`, now | 4.0, 4.0, 4.2 | 5.8, 5.7, 6.4 | 10.4, 9.7, 13.0 |
| `burst`, 23fc18e8 | 6.3, 6.7, 7.3 | 9.4, 9.6, 8.9 | 13.5, 14.4, 13.8 |
| `burst`, now | 4.0, 4.4, 4.2 | 5.9, 6.3, 5.9 | 9.1, 11.4, 10.9 |

That is a saving of about a third, where the simulator shows half. In `lossy` 13 to 29 servers missed on those cores, against 0 and 1 with 23fc18e8, and the cores were busier in the new build's runs. Why was not traced.
