# Where the time goes on 4,000 real servers

## The first questions

One machine and the simulator [do not show the collapse](crowded-machines.md) that 4,000 real servers had after a long split.
It seems to need 1,200 servers that catch up at once, beside intakes that feed 90 cities. So only the full size can answer:

1. Where do a purge's time and each role's CPU go in `burst`, before any speed work?
2. Which loop starts the collapse in `long-split`? Each node's counters are kept for every second, and the intakes are profiled.

## Before the speed work

a6c337ba without link-time optimisation, in the brief's world at 10% loss, one run each. The 200 machines were virtual, on AMD EPYC: eight
cores for each intake, and four for every 21 servers on average. Their traffic passes a tunnel that uses those cores. The
placement was uneven, and put 37 servers on each of twelve machines.

The main job is one purge, from its first byte at an intake to each server's gate. Its limit is the *floor*: the same pairs of
purge and server, by the fastest path, with no loss and no work. The shares are of all such pairs.

| Ms, with the limit in brackets | Half | 90% | 99% | The last server, for the typical purge | Acknowledgement, typical | Receipt, typical | Servers that miss |
|---|---|---|---|---|---|---|---|
| `lossy`, 12 s, seed 612 | 81 (54) | 131 (110) | 305 (130) | 3,059 (133) | 107 (86) | 5,517 | 555, of which 158 on sound machines |
| `burst`, 20 s, seed 611 | 207 (47) | Never (107) | Never (120) | Never (125) | 950 (77) | 10,214 | 4,000 |

What the protocol thread did, in percent of its time from the 2nd to the 11th second. The kernel gives the CPU and the wait for a core, and the thread
times a sample of its own operations. No server touches a disk on this path. An intake's log has its own thread, which took 9% of a core in `lossy`.

| `lossy` | Signatures | Other computing | Sending and receiving | Waiting for a core | Asleep, waiting for input | Turns a second | Datagrams in; out | Pulls |
|---|---|---|---|---|---|---|---|---|
| Leaf | 2.9 | 4.0 | 0.4 | 21 | 72 | 217 | 473; 89 | 7 |
| Relay | 3.4 | 6.8 | 2.6 | 25 | 62 | 433 | 590; 2,403 | 8 |
| Feeder | 4.9 | 15.4 | 4.2 | 31 | 44 | 890 | 2,174; 3,614 | 13 |
| Intake | 3.6 | 54.8 | 10.1 | 3 | 28 | 1,589 | 9,364; 13,772 | 19 |
| **`burst`** | | | | | | | | |
| Leaf | 2.6 | 4.8 | 0.6 | 41 | 51 | 272 | 1,189; 369 | 64 |
| Relay | 2.7 | 8.5 | 3.0 | 52 | 34 | 418 | 1,621; 5,164 | 70 |
| Feeder | 3.0 | 18.0 | 5.5 | 57 | 16 | 567 | 4,762; 10,296 | 77 |
| Intake | 15.8 | 61.1 | 12.4 | 2 | 8 | 531 | 13,433; 31,177 | 117 |

**Why the last were last.** In `lossy` they sat on machines with no core to spare. Of the 555 that missed, 397 were on the 29 machines that lost over a tenth of their time to a
hypervisor, and 116 of the other 158 on four machines with 37 servers, which were over 90% busy. Without starved machines the last server had the typical purge after 153 ms.
So the machines were busy, and the cure is to give each less to do.

### The collapse

On these machines plain `burst` collapsed, so `long-split` would have begun in a collapse, and was not run. The counters for each second give the order.

| Second | What rose | The loop |
|---|---|---|
| 1 | Pulls: 33 a second from each leaf, and 38 from each feeder | Threads wait for a core a third of the time, so frames that are only queued are taken for lost |
| 2 to 4 | Intakes' signings, from 2,900 to 16,400 a second, and their repairs to 3.5 MB/s | Each repair was signed again, on the thread that pushes |
| 4 | Intakes' sockets drop 4,000 datagrams a second, and then 12,000 | Asks for leases are lost with them |
| 5 to 7 | Short asks fall from 18,000 a second to 2,600, and full asks double. Pulls reach 130 a second on every server | Servers whose grants are late ask for themselves. 3,226 catch-ups began |
| 6 on | Each feeder changes 10 to 18 routes a second. Roles changed 3,250 times, and 397 links were judged anew | A slow host passes for a slow path or a thin link. A large message to a new peer goes as four fragments |

**Wrong guess.** I expected gossip and leases to be a large part of the traffic. In a simulated `lossy` on 1,000 servers, the push was 92% of the datagrams that a leaf got, and 83% of a feeder's.

**Left alone.** A path that has been idle for half a second gets fragments until it is probed again. A longer proof would save those, but a path that shrank meanwhile would then lose messages. The pulls were the cause.

**The placement** took a feeder to cost as much as 16 other servers, and it cost about 4. It now gives each machine 18 to 25.

## After the first changes

One machine now shows fewer pulls and less CPU, but it never showed the collapse. So:

3. Does `burst` hold on 4,000 servers with one check for a run, fewer pulls, signatures kept and roles by speed? What takes the intakes' threads now?
4. If it holds, does `long-split`, and what slows its catch-up?

## The proof

The second set showed no collapse, but many misses, on machines of which over a third lost much time to a hypervisor. Servers now take far fewer turns and checks, and catch-up yields more. So:

5. Do `lossy`, `burst`, `peak-failure` and `long-split` keep every promise on every sound machine? Only the full size has shown these misses.

### The second set

0f6cda0a without link-time optimisation, on 192 four-core machines for the servers. 72 to 91 of the 200 lost over a tenth of their time to a hypervisor, and the intakes' up to 43%.

| Run | Half | 90% | 99% | Servers that miss (on sound machines) | Leaf, relay, feeder, intake, % of a core |
|---|---|---|---|---|---|
| `lossy`, 12 s, seed 621 | 85 (54) | 133 (110) | 336 (130) | 990 (325) | 6.3, 11.5, 21.8, 55 |
| `burst`, seed 622 | 79 (45) | 131 (107) | 322 (122) | 556 (131) | 7.4, 14.3, 23.7, 59 |
| `long-split` cut to 130 s, seed 623 | 79 (42) | | | 2,041 (1,067), and not caught up 18 s after the heal | 4.8, 7.8, 19.3, 55 |

The collapse was gone, but CPU had fallen by only a tenth. A leaf's profile was flat: about 45 µs a check, 65 a turn and 12 a frame, with caches that are cold at each wake-up. So only fewer of each could halve it, and that meant [waiting longer](waiting-by-slack.md).
In far cities most of `lossy`'s late purges came from the one intake whose machine lost 38%.

Huge pages for the servers' heaps were tried on one machine. A leaf took 6.1, 6.6 and 7.3% with them, and 7.0, 6.7 and 7.1 without, so the lab still leaves them off.

### The third set

78ad2b56 with full link-time optimisation. The servers had 200 four-core machines, 19 to 23 on each. After `lossy`, the intakes moved to the seven of twelve eight-core machines that seemed to lose least to the hypervisor.
They still lost up to 27%. Every run is listed, and no check failed but `fast`. `never-lost` was not judged, since the runs settled for only 2 s.

| Ms, with the limit in brackets | Half | 90% | 99% | The last server, for the typical purge | The same, on machines that were not starved | Acknowledgement | Receipt | Servers that miss | Of those, on sound machines | Unsound machines |
|---|---|---|---|---|---|---|---|---|---|---|
| `lossy`, seed 631 | 81 (54) | 125 (110) | 143 (130) | 173 (133) | 146 | 106 (86) | 414 | 54 | 0 | 64 |
| `burst`, seed 632 | 72 (45) | 122 (107) | 137 (122) | 196 (125) | 141 | 88 (77) | 446 | 108 | 0 | 59 |
| `peak-failure`, seed 633 | 76 (45) | 124 (107) | 145 (123) | 266 (125) | 144 | 106 (77) | 938 | 126 | 0 | 78 |
| `long-split`, seed 634 | 73 (42) | 124 (109) | 138 (123) | 176 (125) | 139 | 163 (77) | 390 | 87 | **1** | 74 |

In `long-split` Europe caught up on 12 million purges, with a million keys in each cache. By their own logs half of its servers took 7.8 s, and 90% took 8.9. The last was done 12.8 s after the heal.
A copy of the backlog takes 0.9 s at 1 Gbit/s, which is the limit. The p95 elsewhere was 137 ms meanwhile, against 133 before.

| `lossy`, % of the protocol thread's time | Signatures | Other computing | Sending and receiving | Waiting for a core | Asleep | Turns a second | Datagrams in; out | Pulls |
|---|---|---|---|---|---|---|---|---|
| Leaf | 1.1 | 1.9 | 0.2 | 5 | 92 | 191 | 352; 62 | 0 |
| Relay | 1.2 | 3.8 | 1.9 | 5 | 88 | 429 | 448; 1,832 | 1 |
| Feeder | 1.9 | 8.1 | 3.3 | 7 | 80 | 743 | 1,829; 2,939 | 2 |
| Intake | 0.5 | 25.0 | 0.9 | 2 | 71 | 920 | 6,106; 8,832 | 2 |
| **`burst`** | | | | | | | | |
| Leaf | 1.2 | 2.3 | 0.3 | 7 | 90 | 216 | 958; 73 | 1 |
| Relay | 1.3 | 4.7 | 2.5 | 7 | 84 | 477 | 1,078; 5,326 | 2 |
| Feeder | 1.9 | 9.4 | 3.8 | 9 | 76 | 753 | 2,821; 5,664 | 1 |
| Intake | 0.6 | 25.3 | 0.9 | 1 | 72 | 1,035 | 7,371; 10,041 | 4 |

An intake now sends from another thread, which took up to 15% of a core. These machines were not those of the earlier sets, and the build differs in its optimisation, so the sets do not show what the changes gained.

**Why the last were last.** In the first three runs every server that missed sat on a machine that lost at least 13% of its time. The one in `long-split` had a p99.9 of 1,136 ms. Its machine lost 6.5% over the whole run, but 27 to 83% for the 24 s
around that miss. By the rule that was fixed beforehand it is sound, so the run fails. The one server outside Europe that lost its lease was on a machine that lost 36%. I did not run it a second time, since the code will change again.

## After the new link layer

The link layer has been rebuilt since the third set, and only the simulator has run it at this size. So:

6. Do the four scenarios keep every promise on every sound machine, and `long-split` twice? The seeds are 641 to 645, and every run will be listed.

### The fourth set

**The three short scenarios do. `long-split` does not, in either run.** This is 642d25a0 with thin link-time optimisation, on new machines of the same sizes: 16 to 24 servers on each of 200, which were 37 to 44% busy at the median.
The intakes' machines were not chosen, and lost 1 to 39% of their time. No check failed but `fast`, no connected server lost its lease, and no cache was emptied. `never-lost` was not judged, since the runs settled for only 2 s.

| Ms, with the limit in brackets | Half | 90% | 99% | The last server, for the typical purge | The same, on machines that were not starved | Acknowledgement | Receipt | Servers that miss | Of those, on sound machines | Unsound machines of the 200 |
|---|---|---|---|---|---|---|---|---|---|---|
| `lossy`, seed 641 | 82 (54) | 124 (110) | 141 (130) | 169 (133) | 145 | 105 (86) | 410 | 54 | 0 | 65 |
| `burst`, seed 642 | 75 (45) | 124 (107) | 139 (123) | 194 (125) | 145 | 89 (77) | 403 | 46 | 0 | 64 |
| `peak-failure`, seed 643 | 75 (45) | 123 (107) | 138 (123) | 181 (125) | 145 | 107 (77) | 461 | 32 | 0 | 67 |
| `long-split`, seed 644 | 75 (42) | 125 (109) | 139 (123) | 171 (125) | 140 | 166 (77) | 380 | 65 | **7** | 61 |
| `long-split`, seed 645 | 74 (42) | 127 (109) | 142 (123) | 166 (125) | 140 | 164 (77) | 372 | 99 | **35** | 84 |

The p95 was 15 to 17 over its floor, against a goal of 6. An intake's busiest second took 42% of a core in `burst`, against a goal of 40, and 71% in `long-split`.

| Europe's catch-up, with a million keys in each cache, s | Half, by their own logs | 90% | The last, from the heal | The limit: one copy at 1 Gbit/s | p95 elsewhere, before; meanwhile, ms |
|---|---|---|---|---|---|
| Seed 644 | 7.8 | 9.0 | 14.7 | 0.9 | 130; 135 |
| Seed 645 | 7.6 | 8.5 | 15.4 | 0.9 | 140; 140 |

In seed 645 the burst's intake lost about half of its time in the seconds before the split.

| `lossy`, % of the protocol thread's time | Signatures | Other computing | Sending and receiving | Waiting for a core | Asleep | Turns a second | Datagrams in; out | Pulls |
|---|---|---|---|---|---|---|---|---|
| Leaf | 1.2 | 2.2 | 0.2 | 6 | 90 | 214 | 338; 62 | 0 |
| Relay | 1.3 | 3.8 | 1.9 | 5 | 88 | 374 | 442; 1,760 | 1 |
| Feeder | 1.9 | 8.6 | 3.1 | 7 | 79 | 665 | 1,834; 2,957 | 1 |
| Intake | 0.5 | 28.0 | 0.9 | 2 | 68 | 954 | 6,415; 8,561 | 2 |
| **`burst`** | | | | | | | | |
| Leaf | 1.2 | 2.7 | 0.3 | 8 | 88 | 264 | 738; 72 | 1 |
| Relay | 1.3 | 4.5 | 2.2 | 7 | 85 | 388 | 900; 4,047 | 2 |
| Feeder | 1.9 | 9.9 | 3.7 | 10 | 75 | 652 | 2,722; 5,130 | 1 |
| Intake | 0.6 | 28.9 | 1.0 | 2 | 68 | 977 | 7,405; 9,935 | 3 |
| **Seed 645, 1 to 6 s after the heal, in the whole world** | | | | | | | | |
| Leaf | 1.1 | 2.6 | 0.3 | 13 | 82 | 233 | 4,361; 3,961 | 9 |
| Relay | 1.1 | 3.7 | 1.4 | 18 | 76 | 248 | 6,778; 9,192 | 12 |
| Feeder | 1.6 | 8.5 | 3.0 | 30 | 57 | 481 | 8,184; 15,031 | 15 |
| Intake | 1.1 | 34.8 | 1.3 | 2 | 61 | 1,288 | 19,380; 36,633 | 25 |

Those last datagrams include the bulk thread's. No server touches a disk on this path, and an intake's log took 7 to 10% of a core on its own thread. So the new link layer left the cost about where it was.

**Why the last were last.** Of the 132 misses in the short runs, 131 were on machines that lost over a third of their time, and the other on one that lost 15%. The last to catch up were on one machine in each run, which lost 55 and 57% in those 15 s.

All 42 misses on sound machines were in Europe. A server there is judged only for the 40 s that it is connected, so two seconds of late purges are enough.

- **Seed 644:** all seven sat on two machines that lost 6 and 8% over the whole run, but 44 and 43% in the 15 s after the heal. By the rule that was fixed beforehand they are sound.
- **Seed 645:** that does not explain them, since nine of their eleven machines lost under 10% in those seconds. They were in Paris, Copenhagen, Moscow and Sofia, where fresh purges were late for up to 15 s after the heal. The median machine was then up to 87% busy.
  The first three cities had servers on machines that lost 16 to 57%, and Sofia's own two lost under 5%. So I infer that they waited behind slow relays and feeders, in their own city or on the way. I did not trace the routes.

The third set had one such miss in one run. Its machines differed, so these runs do not show whether the code got worse.

## Against 23fc18e8, on one machine

a73cfb5c and 23fc18e8 ran in turn, three times each, on 32 cores with nothing else, without link-time optimisation. The world was `crowded-europe`, with 10% loss and seed 701.
A dagger marks a run that lost over a tenth of its time to the hypervisor, which also distorts its CPU. Each cell has the three runs.

| Load, and servers | Build | Leaf, % of a core | Relay | Feeder | p95, ms | Servers that miss |
|---|---|---|---|---|---|---|
| `lossy`, 100 | Old | 10.1, 9.7, 11.0† | 15.0, 13.8, 16.6 | 27.7, 26.6, 27.5 | 123, 123, 131 | 0, 0, 0 |
| | New | 4.8, 5.0, 5.5† | 7.3, 7.7, 8.6 | 16.2, 16.2, 18.0 | 126, 126, 128 | 0, 0, 0 |
| `burst`, 100 | Old | 11.5, 7.2†, 8.5† | 17.2, 10.3, 11.2 | 29.9, 15.8, 16.8 | 77, 533, 1,629 | 0, 100, 100 |
| | New | 5.6, 6.0, 6.0 | 8.9, 9.6, 9.6 | 18.4, 19.6, 19.3 | 91, 89, 91 | 0, 0, 0 |
| 100,000 a second, 50 | Old | 11.5, 11.6, 15.0† | 16.5, 16.4, 18.1 | 25.4, 25.5, 27.8 | 123, 125, 1,533 | 0, 0, 50 |
| | New | 6.0, 6.0, 5.7 | 9.7, 9.8, 9.3 | 18.4, 19.2, 17.4 | 126, 126, 126 | 0, 0, 0 |
| 500,000 a second, 50 | Old | 29.0, 24.5, 18.7† | 37.7, 32.0, 24.2 | 49.6, 44.8, 33.0 | 350, 382, never | 44, 50, 50 |
| | New | 14.1, 14.9, 13.5 | 24.0, 24.8, 23.1 | 39.6, 41.8, 38.2 | 130, 131, 130 | 0, 0, 0 |

So a leaf takes about half as much at every rate, which is 280 ns a purge at the highest. A feeder takes 0.6 to 0.9 as much. The goal of a third at high rates is missed.

**The crowded catch-up is not mended.** `short.toml` on 142 servers took 20.8, 17.4 and 22.0† s on the old build. The new one took 14.9 s, and did not finish in the other two runs, which lost 25 and 16% of their time.
In every run of both, at least 132 servers missed and `accepts` failed.

## What stands in the way

- **Purges now mostly wait by choice.** The median is about 30 ms over its limit and the p95 14 to 17, against a goal of 6. Each real hop inside a city also took 1 to 3 ms in the tunnel. Shorter waits cost turns and checks, and so the cores that the slowest servers need.
- **Relays and feeders pay for datagrams.** The second way doubles them: a leaf takes in about three times the purges' own bytes in a burst.
- **Catch-up shares four cores among six readers and fourteen other servers.** Each reader's bulk thread waited for a core three times as long as it ran.
  Feeders' protocol threads wait 30% of the time meanwhile, where they had waited 10, and that is when sound servers miss. No cure has been tried since.
- **One needless fetch is untraced.** In one run of `a_continent_that_is_cut_off_…`, at a load of over 50 on 32 cores, a server fetched one unpurged page whole 0.9 s after the heal.
- **The simulator's prices are out of date.** They were measured again beside a full machine, where a signing took twice as long, and were not kept. A write to the gate is now counted once for a turn's frames, but still has the price of one frame, so the simulator charges too little for it.

## The large world, before and after the new link layer

These are single simulations of `large --servers 1400 --cities 330 --settle 2`, at prices that predate the speed work. Their seeds differ, and a seed draws the thin sites and the cable cut, so the rows do not show what a change gained.
All 20,000 servers were not run. The real runs have [their own entry](1400-real-servers.md).

| Ms, with the limit in brackets | Half | 95% | 99.9% | The last server, for the typical purge | Miss | Lose their lease | Bytes a purge and city: usual; burst | An intake's busiest thread |
|---|---|---|---|---|---|---|---|---|
| 52ce1356, seed 406 | 75 (53) | 131 (109) | 6,835 (144) | 413 (142) | 8 | 13 | 49; 36 | 63% |
| With stubs and the first pacers, seed 2, which cuts the Atlantic in the burst | 85 (53) | 134 (118) | 3,584 (145) | 210 (142) | 6 | 3 | 49; 38 | 100% |
| 694d3fa3, seed 903 | 74 (54) | 130 (117) | 3,149 (144) | 381 (142) | 8 | 0 | 40; 24 | 84% |

The 99.9% are purges that a thin link cannot carry in the burst, and that `fast` excuses. In the last run a leaf's thread computed for 13% of the time, a relay's for 17 and a feeder's for 25, and they slept for the rest.

**Why the last were last.** In that run all eight sat at three sites of three servers each, on 27 to 66 Mbit/s. Their late purges waited 459 ms for pulls, 32 in the link's queue, 12 on detours and 1 for the processor.
One of those links was offered 131% of its capacity at the usual load, and dropped 19,000 datagrams. So something still sends past the pacers, or that site's link was measured wrongly. The 66 Mbit/s site waited 0.9 s for pulls, which is untraced too.
Both would fit [feeders that disagree on whether their site is a stub](review-of-tests-after-the-link-layer.md#the-link-layer), but I did not check that. In the second run five of the six waited for the processor of a slow feeder.
