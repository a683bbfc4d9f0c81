# Far servers lost their margin

Open. The simulator's tests showed it after [the push's code](../one-code-for-the-push.md) and [the routes](../routes-by-tolls.md) were replaced. All figures are simulated, one run each.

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

`the_farthest_cities_keep_the_promise` failed, and passed again at fa634f90 by chance. The open test is `known_issue_the_farthest_city_is_sometimes_a_millisecond_late_under_loss`.

## Few purges, and loss in spells

`sparse` for 8 s, with 400 servers in five cities, misses in 10 of seeds 0 to 29 at fa634f90, and in none at 7ca5a55e. Six of those miss on one server, and one on 64. The worst p95 seen was 181 ms, in Tokyo.
On the measured world, seed 81501 misses on one server of 4,000.

**The cause was not traced.** Most misses spare the rest of the city, which points to the push inside it. There only three sums follow a lone frame, after about 8, 24 and 56 ms, so one spell can take most of them.

The test is `known_issue_a_far_server_is_sometimes_slow_when_purges_are_few_and_loss_comes_in_spells`.

## A leaf's processor time

`processor_time_and_bytes_sent_follow_the_load` failed at the same time, but for a gain. From 10 to 20,000 purges a second a leaf went from 0.76% of a core to 2.26%. It now goes from 0.63% to 1.22%, which is not double.
So the test has a leaf's time rise at 20,000, and double at 40,000. The intakes' time at 20,000 rose from 30% to 60%, which was not traced.
