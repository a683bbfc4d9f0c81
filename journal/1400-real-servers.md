# The large world on 1,400 real servers

## The question

`bench large --servers 40` on 32 cores has [up to three misses, and loses no lease](a-crowded-catch-up.md). But it has about a dozen sites, and an intake that feeds them all directly.
The simulator's 330 sites fill slow feeders and, after a cut, an intake's thread, at prices that predate the speed work. One machine cannot run them for real. So:

1. Do 1,400 real servers at 330 sites keep up with 500,000 purges a second, or do they still collapse?
2. What do intakes and feeders really take there, and on which machines do servers miss?

At that rate a feeder took up to 30% of a core and a leaf 7 to 14%. So 600 feeders and 800 others need about 300 cores, and their 11 GB a second about 100 more.
To be half busy that is 100 machines of eight cores, and one more for each intake and for the timekeeper.

## The first run

`bench large --servers 1400 --cities 330 --settle 2 --seed 901`, once, at 694d3fa3 with thin link-time optimisation. The 108 machines were virtual, on AMD EPYC.

**It gave no report, so there are no latencies, and no check was judged.** About fifteen parts kept one thread busy for over two minutes after the load.
Meanwhile their children's records waited on TCP links, which timed out. Parts now wait for each other before they send those.

What follows is from the counters and logs of 103 machines, with 1,330 servers. 61 of them lost over a tenth of their time to a hypervisor.

| Protocol thread, % of a core, mean | Leaf | Relay | Feeder | Intake |
|---|---|---|---|---|
| At 100,000 a second: running; waiting for a core | 7; 3 | 8; 4 | 21; 7 | 44; 5 |
| In the burst's second second | 10; 13 | 14; 20 | 36; 26 | 73; 8 |
| Pulls a second, before and then | 8; 148 | 8; 164 | 4; 237 | 7; 213 |

| The median machine | At 100,000 a second | In the burst |
|---|---|---|
| Busy, of which lost to the hypervisor | 52%, 13 | 74%, 10 |
| The process that tunnels its traffic, % of a core | 53 | 85 to 95, and at most 100 on any machine |
| MB a second sent | 28 | 54 to 68 |

**Servers kept up at 100,000 a second, and not in the burst.** There they applied 200,000 to 310,000 a second. Nearly all began a catch-up, and 190 lost their lease, most of them 6 to 7 s after the burst began.
The last catch-up ended about 14 s after the burst, and the last server was confirmed with it.

**Why.** The tunnel never took more than one core, and was at that limit on most machines. So I infer that it, and not Larkspur, set the rate, at 55 to 100 MB a second for thirteen servers that need about 110.
The run cannot show whether there is a second limit behind it. My sizing counted the tunnel's cores, and missed that one machine cannot use two.

The intakes' threads missed their goal of 50% in the burst, though pulls and catch-up swelled their work here.

### Why the counting was slow

A frame that was late just before conditions changed is excused if a flood would have been late too. The checker runs Dijkstra's algorithm for each such frame, under one lock, and asked the links about all 113,000 pairs of sites each time.
Thin links change the conditions in every second of a burst, and servers here were seconds behind. I infer that this was the cause, since I have no profile of that run.

It now skips a hop that would be no gain even on a link with no fault, which changes no answer. Judging 875 late frames of seeds 901, 902 and 903 took 9.1, 3.1 and 21.0 s before, and 3.1, 0.7 and 2.5 s after, when the machine was two or three times as busy.
A run has about forty times as many frames. I also considered trying a few short paths first, but a flood counts on no fault's ending, so a later start can do better, and that would have changed some verdicts.

## The second run

The tunnels hid whatever lay behind them, and 32 cores carry only 40 such servers. So, with five or six servers to a machine:

3. What limits the burst at 330 sites once the machines can carry it: the intakes' threads, the feeders, or the thin links?

That is 248 machines of three cores, with three to seven servers on each, and eight cores for each intake and the timekeeper. The build was 50856c7e with the fix above, and thin link-time optimisation.
Both seeds were fresh. Each run took under a minute with its report.

| Ms, p50 / p95 / p99.9 | Before the burst | In the burst | Servers that miss (on sound machines) | Lose their lease | Unsound machines | An intake's busiest thread | Other checks that fail |
|---|---|---|---|---|---|---|---|
| Seed 911 | 85 / 129 / 195 | 168 / 906 / 9,805 | 1,400 (1,131) | 13 | 53 | 82% | `accepts`, `accepts-in-split`, `not-hiding` |
| Seed 912 | 87 / 132 / 258 | 129 / 303 / 10,266 | 1,268 (888) | 22 | 74 | 79% | `accepts`, `not-hiding`, `receipt-time` |

The floor's p95 is 113 and 115. No check of safety failed, and `never-lost` was not judged. **Nothing collapsed, but the burst was slowed, and late.** Back-pressure held the intakes to between 120,000 and 440,000 a second.
Every purge was saved after retries, and p95 was back at 133 within four seconds of the burst's end.

| Seed 912 | Idle | At 100,000 a second | In the burst's second second |
|---|---|---|---|
| A leaf's protocol thread: running; waiting for a core, % | 1; 0 | 7; 8 | 11; 30 |
| A feeder's | 6; 1 | 21; 16 | 28; 42 |
| An intake's | 21; 1 | 43; 3 | 65; 8 |
| The median machine of servers: busy; its tunnel, % of a core | | 58; 36 | 83; 58 |
| Washington's intake: MB a second sent; its tunnel | | 16; 49 | 108; 88 to 96 |
| A feeder's pulls a second; an intake's signings | | 5; 510 | 78; 2,400 |

Three limits were reached at once, and the run cannot rank them.

- **The servers' processors.** Larkspur took 1.1 of a machine's three cores in the burst, the processes that carry its traffic 0.9, and the hypervisor 0.2. A real hop took 5 ms on average, where the world has 0.1 inside a city.
- **The burst's intake** sends 28 times its stream's own bytes, with its sums, repairs and other streams. That is 86% of its emulated link, and its tunnel was nearly at its limit. A queue there reaches every city.
- **Thin links.** Sites on 25 to 45 Mbit/s were up to 14 s behind, as in the simulator.

**Wrong guess.** The load generator took three cores on that intake's machine, and I suspected that it closed and opened connections. A profile of it on one machine, with requests refused alike, was flat.
The emulator is no way out either: no function of it took over 0.5% of the servers' time.

## The third run

Backlogs and thin sites have changed since, and the machines of [the 4,000](where-the-time-goes.md) are at hand. So:

4. Do thin sites now keep their leases on real machines?
5. Does the burst hold on machines that it leaves about half busy, or if its intake feeds fewer cities? That takes 48 more machines, of five cores.

These are at 642d25a0, with thin link-time optimisation and fresh seeds. Seed 913 ran on the 200 four-core machines while the 48 others were being started. No seed cut a cable during the burst.

**The burst is now carried in full, but servers still miss, and a few lose their lease.** The intakes took 500,000 purges a second, and no check failed but `fast`. `never-lost` was not judged.

| Ms, p50 / p95 / p99.9 | Machines of servers (unsound) | The median one in the burst | Before the burst | In the burst | Servers that miss (on sound machines) | Lose their lease | An intake's busiest thread |
|---|---|---|---|---|---|---|---|
| Seed 913 | 200 (78) | 70% busy | 84 / 130 / 464 | 92 / 226 / 6,234 | 301 (97) | 7 | 54% |
| Seed 914 | 248 (86) | 60% | 84 / 129 / 298 | 82 / 157 / 5,286 | 131 (40) | 4 | 54% |
| Seed 915 | 248 (97) | 62% | 87 / 131 / 262 | 82 / 169 / 4,749 | 168 (28) | 3 | 50% |

| The whole run, ms, with the floor in brackets | Half | 90% | 95% | 99% | The last server, for the typical purge | The same, on machines that were not starved | Acknowledgement |
|---|---|---|---|---|---|---|---|
| Seed 913 | 87 (53) | 137 (102) | 161 (118) | 1,165 (129) | 2,125 (142) | 286 | 124 (94) |
| Seed 914 | 83 (55) | 129 (101) | 142 (118) | 544 (127) | 1,248 (142) | 228 | 118 (94) |
| Seed 915 | 84 (55) | 130 (100) | 145 (110) | 440 (127) | 734 (142) | 228 | 120 (94) |

| Seed 914, % of the protocol thread's time: running; waiting for a core | Idle | At 100,000 a second | In the burst's second second | Pulls a second, before and then |
|---|---|---|---|---|
| Leaf | 1; 0 | 6; 3 | 12; 14 | 5; 35 |
| Feeder | 6; 1 | 18; 5 | 29; 17 | 4; 30 |
| Intake | 16; 1 | 32; 2 | 42; 3 | 6; 40 |

Both the code and the machines differ from the second run, so it does not show what either gained. Washington's intake still sent 108 MB a second, but here its tunnel took only half a core for that.
Since the burst was no longer slowed, I did not try fewer children for it.

**Why the last were last.**

| Servers that miss, by their site | Seed 913 | Seed 914 | Seed 915 |
|---|---|---|---|
| On a thin link | 20 | 4 | 12 |
| With a server on an unsound machine, as about 200 of the 330 sites had | 243 | 104 | 150 |
| Neither | 38 | 23 | 6 |

- **Leases.** In seeds 913 and 915 they were lost only at sites on 26 to 53 Mbit/s. In seed 914 they were lost only on one machine, from which a hypervisor took 72%.
- **Far sites.** Those of the last row mostly had a floor of over 115 and a p95 of 151 to 162. A real hop inside a city took 6 to 8 ms on average, where the world has 0.1, and they have several to make.

Going from 800 cores to 1,040 about halved the misses, with other seeds. But over a third of the machines were unsound in each of these runs, and most misses were at their sites.
I infer that sound servers there waited behind slow feeders and relays. That, the real hops and the thinnest links are what stands in the way.
