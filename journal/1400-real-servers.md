# The large world on 1,400 real servers

## The question

`bench large --servers 40` on 32 cores has [up to three misses, and loses no lease](a-crowded-catch-up.md). But it has about a dozen sites, and an intake that feeds them all directly.
The simulator's 330 sites fill slow feeders and, after a cut, an intake's thread, at prices that predate the speed work. One machine cannot run them for real. So:

1. Do 1,400 real servers at 330 sites keep up with 500,000 purges a second, or do they still collapse?
2. What do intakes and feeders really take there, and on which machines do servers miss?

At that rate a feeder took up to 30% of a core and a leaf 7 to 14%. So 600 feeders and 800 others need about 300 cores, and their 11 GB a second about 100 more.
To be half busy that is 100 machines of eight cores, and one more for each intake and for the timekeeper.

## The run

`bench large --servers 1400 --cities 330 --settle 2 --seed 901`, once, at 694d3fa3 with thin link-time optimisation. The 108 machines were virtual, on AMD EPYC.

**It gave no report, so there are no latencies, and no check was judged.** About fifteen parts kept one thread busy for over two minutes after the load, probably counting traces. I did not find out on what.
Meanwhile their children's records waited on TCP links, which timed out. Parts now wait for each other before they send those, but that has not run at this size.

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

**Next time,** put at most six servers on a machine: 240 machines of three or four cores. First find what the counting spends its time on.
The intakes' threads miss their goal of 50% in the burst, though pulls and catch-up swelled their work here.

## The second run

The tunnels hid whatever lay behind them, and 32 cores carry only 40 such servers. So, with five or six servers to a machine:

3. What limits the burst at 330 sites once the machines can carry it: the intakes' threads, the feeders, or the thin links?

That is 248 machines of three cores, and eight cores for each intake and the timekeeper.
