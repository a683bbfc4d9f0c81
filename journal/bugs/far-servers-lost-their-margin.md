# Far servers lost their margin

Fixed, as [the last section](#the-causes-traced) tells. The simulator's tests showed it after [the push's code](../one-code-for-the-push.md) and [the routes](../routes-by-tolls.md) were replaced. All figures are simulated, one run each.

## The farthest city

`lossy`, 900 servers, 2 s. Montevideo's floor is 144.6 ms, and the promise is 150.

| Build | The worst server's p95, ms |
|---|---|
| 7ca5a55e, seed 0 | 145.5 |
| Shortly before 70261f92, seed 0 | 151.8 |
| The same, with `wide_fan_out = 60` in place of 6 | 146.4 |
| The same, with `fan_out = 40` instead, which changes only cities' own trees | 147.8 |
| fa634f90, seeds 0 to 6 | 150.8 and 150.9 in seeds 3 and 4. The others pass |
| fa634f90, seed 0, for 10 s | 148.4 |

**The likely cause** is the tolls, since ample places gave the best figure. But that is one run, and an unrelated setting gained nearly as much.
The routes do not settle either: in the failing run, one of Montevideo's feeders changed its parent for one stream seven times in the first second.

`the_farthest_cities_keep_the_promise` failed, and passed again at fa634f90 by chance. The test of more seeds is `the_farthest_city_is_on_time_under_loss_in_every_seed`.

## Few purges, and loss in spells

`sparse` for 8 s, with 400 servers in five cities, misses in 10 of seeds 0 to 29 at fa634f90, and in none at 7ca5a55e. Six of those miss on one server, and one on 64. The worst p95 seen was 181 ms, in Tokyo.
On the measured world, seed 81501 misses on one server of 4,000.

**The cause was not traced.** Most misses spare the rest of the city, which points to the push inside it. There only three sums follow a lone frame, after about 8, 24 and 56 ms, so one spell can take most of them.

The test is `far_servers_are_on_time_when_purges_are_few_and_loss_comes_in_spells`.

## A leaf's processor time

`processor_time_and_bytes_sent_follow_the_load` failed at the same time, but for a gain. From 10 to 20,000 purges a second a leaf went from 0.76% of a core to 2.26%. It now goes from 0.63% to 1.22%, which is not double.
So the test has a leaf's time rise at 20,000, and double at 40,000. The intakes' time at 20,000 rose from 30% to 60%, which was not traced.

## The causes, traced

`sim --trace` was built for this. It prints each frame's way to its last server, with the time on the wire and the wait on each hop. One run of each scenario, on 1,000 servers of the measured world, showed four causes at once.
The events of the feeders in Buenos Aires showed the fifth.

| What the trace showed | Cause | Fix |
|---|---|---|
| `lossy`: `dallas-0(6.1+3.2) dallas-7(0.1+77.5,pulled)` | A member waited a whole spacing before it pulled, and half of one between tries. In a near city that is 24 and 12 ms, for a round trip of 0.3 | It waits 8 ms at most, and 2 between tries |
| `lossy`: Osaka to Buenos Aires through California, 145.5 ms on a floor of 134.5 | The toll at Osaka's intake drove away the city that needed it most | The farthest cities weigh more, and [routes are stickier](../winning-back-the-tail.md#routes-that-settle) |
| `sparse`: `manchester-1(6.0+0.3) shanghai-1(91.2+205.1,pulled)`, and 60 to 180 ms inside cities | A spell took both ways and all three sums, and no later frame showed the gap. Inside a near city the sums came after 36, 108 and 252 ms | Lone frames go directly by one more path. Sums follow from 2 ms on, for 64 |
| `stalls`: `lima-4(31.4+176.0) santiago-1(18.8+0.3)` | Both of Lima's feeders had stalled. Santiago probed its nearest peers, which were those two, twice each | It probes whoever could supply the frame soonest and is not fed through the silent city |
| Parents were "gone" every few seconds once the load had ended | A parent was given up after 250 ms of silence. If it seldom pushes, two lost asks are enough for that, which is one time in 28 | The quick verdict is only for a stream that was flowing |

The scoreboard's runs on 600 servers gave these figures for the last server at p95, in seeds 1 to 3. The four fixes that do not concern tolls were not measured apart.

| | `lossy` | `stalls` | `sparse` |
|---|---|---|---|
| 0.4.0 | 141.9, 141.8, 141.6 | 151.4, 143.8, 144.7 | 159.9, 157.0, 161.9 |
| Before | 142.2, 142.8, 142.0 | 149.6, 147.9, 150.9 | 193.0, 193.9, 189.3 |
| With those four | 142.7, 142.8 | 148.7, 146.2, 147.9 | 162.9, 156.3, 153.1 |

**Wrong guess.** The late servers were taken to be far ones. Most of the latest were near, where time to spare had been spent several times over.

The test of five cities then still missed in seed 20. Earlier and more sums after a lone frame took that from two servers to one, at 151.5 ms.
Once feeders also sent lone frames to their nearest cities, no server's p95 was over 145.4 in any of its 40 seeds.
