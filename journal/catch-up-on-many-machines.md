# Catch-up on many machines

## The questions

One machine has shown what it can. The simulator's shared machines showed the stall of 0.4.0, and do not show it with [the swarm](catch-up-as-a-swarm.md).
On 32 real cores `crowded-europe` is bound by the processor, with four readers on each core and no real link between them. So two questions need separate machines:

1. With twenty servers on each four-core machine, sharing its real link, does a tail remain? Do fresh purges keep 150 ms, and do servers that were never cut off keep their leases?
   A thousand servers on 56 machines are as crowded as the full fleet, and answer that for a quarter of the cost.
2. If they hold: do 4,000 on 200 machines keep the brief's 30 s with half to spare, twice, on fresh seeds? Only that size has 1,200 readers on the logs at once, and cities of 150.
3. Added when the first had failed twice: how does 0.4.0 do on the same 56 machines? Without that, the runs cannot say whether the swarm is a gain at this size.

## The runs

`larkspur bench long-split --servers 1000 --cached-keys 1000000`, in the built-in world, with 272 servers in Europe, on 56 four-core machines whose traffic passes through a tunnel on their own cores. No link-time optimisation, and one run each.
The last two rows had the same machines. In each run 17 to 25 machines were starved by the harness's rule, the median one was 53 to 54% busy, and the worst lost 25 to 49% of its time to the hypervisor.

| Build | Seed | The last edge | Readers' own times, p50 / p90 | Miss `fast` (on starved machines) | Europe's p95 / p99.9 in the first 10 s, ms | Frankfurt's intake | Taken in by the two slowest machines, MB |
|---|---|---|---|---|---|---|---|
| 3c5da12b, the swarm | 201 | 33.5 s | 12.0 / 29.9 s | 33 (19) | 118 / 488 | 5.1 s | 592, 730 |
| bb19f3c1, with waits that follow a host's load | 202 | 35.0 s | 12.3 / 25.2 s | 61 (39) | 136 / 1,229 | 7.1 s | 420, 462 |
| 0.4.0 | 202 | 41.0 s | 20.5 / 36.0 s | 307 (120) | 1,133 / 27,750 | 32.4 s | Not logged |

No run broke a safety check, emptied a cache, or cost a connected server its lease. Readers' own times are of every catch-up over 2 s in the logs, which includes some servers that were never cut off.

**The answer to the first question is no,** so the second was not asked. Fresh purges are mostly spared now, and an intake is back in seconds. But the last edge still misses the brief's 30 s, and one run of each cannot say that 35 s beats 41.

## What the tail seemed to be

The counts of copies here, and the last column above, [were wrong](catch-up-on-full-cores.md#the-copies-were-not-the-cause).

It is no longer an idle network. The slowest machines are in Frankfurt and London, and in the first run they were 94 to 99% busy until they finished.

- **They take several copies.** One is about 105 MB. The slowest took four to seven in the first run, and machines that were done in 10 to 13 s took one and a half. Every copy costs the tunnel's processor time, which slows the host, whose servers then take each other for slow.
- **Wrong guess: that longer waits on a busy host would end that.** In the crate's test they brought five copies down to 1.2. On real machines the slowest still took four, and the last edge was no sooner. That test charges nothing for a copy, and its servers all know each other.
- **A starved feeder keeps too much under way.** In the first run, one of Frankfurt's had up to 95 chunks in flight, the oldest for 9 s. Downloads that move are exempt from the limit on sources.
- **A city is no faster than its two feeders,** which also carry its push, and so sit on its busiest machines. Members of Frankfurt on other machines waited for them.
- **Busy hosts still pass for thin links.** The logs have 91 and 116 lines on thin links, against 176 in 0.4.0, though every link has 1 Gbit/s.

## Untried

1. Let any member on an idle host fetch for its city, so that the way in does not lie on the feeders.
2. Share chunks inside a host through one file, so that a host takes one copy by construction and not by turns.
3. Make the simulator charge a machine's cores for the tunnel at the measured rate, with uneven machines, until it shows these runs' four copies. It says 11 s today.

## The next question

`benchmarks/catch-up/machines.py` shows a tail of 27.5 s on five one-core namespaces, and 11 s since 947c358d. Its load is a guess at what the real machines had.
So: does that mend hold on the same 56 real machines' kind, and what really takes their cores at the heal? Only the real tunnel and hypervisor can say. If it holds, the second question follows.

The run of 6b296e10 could not answer it, since 42 edges emptied their caches by [a false fork](branches.md#wrong-guesses) and so read nothing. That is mended, and the push, its routes and the couriers have been replaced since.
None of those has met a real link. So the same question is asked again of 1,000 servers, before four times as many machines are taken.

| Build, with thin link-time optimisation | Seed | The last edge | Readers' own times, p50 / p90 | Miss `fast` (on starved machines) | Europe's p95 / p99.9 in the first 10 s, ms |
|---|---|---|---|---|---|
| 6b296e10 | 203 | Void: 42 emptied their caches. The rest of Europe took 13.7 s | 7.2 / 11.5 s | 70 (37) | 109 / never |
| 7d01a60d | 204 | **12.7 s** | 7.8 / 11.0 s | 1 (1) | 108 / 341 |

It holds. At 40,000 purges a second an edge takes 6 to 15% of a core, and each machine's tunnel over half of one. So the second question is now asked of the same build: 4,000 servers on 200 machines, and a second seed only if the first holds.

## 4,000 servers

The same command and build (7d01a60d), with 1,088 servers in Europe, on 200 four-core machines. Both runs had the same machines, and no other run was made. The median machine was 38% busy, and 91% in its busiest second. A third were starved.

| Seed | The last edge | Readers' own times, p50 / p90 | Miss `fast` | Lost a lease elsewhere | Europe's p95 / p99.9 in the first 10 s, ms | Europe's intakes |
|---|---|---|---|---|---|---|
| 205 | **11.8 s** | 6.8 / 7.3 s | 0 | 0 | 97 / 225 | 5.7 and 12.9 s |
| 206 | **12.6 s** | 6.6 / 7.3 s | 10 | 8 | 97 / 271 | 4.7 and 7.6 s |

No safety check failed, and no cache was emptied. Release 0.4.0 had taken over 65 s at this size, in another world with 1,200 servers in Europe.

- **The brief's 30 s holds with over half to spare. The goal of 10 s is missed.** Nine readers in ten are done in 7.3 s. Only one machine of edges in the first run, and three in the second, took over 10 s, and each of those took one copy.
- The ten that missed were in Singapore, on starved machines. The three that the report names had a p95 of 153 ms.
- **The lost leases are a fault.** Auckland was never cut off, and waited 6 to 7 s for one small chunk after its feeders had finished. Its logs show twelve lapses, and the report counts eight. [It is mended](bugs/members-waited-for-seeders-that-never-came.md), but has not been run on these machines again.

## With less of the core

The bulk thread's niceness has [gone from 3 to 6](who-gets-the-core.md), which ended the misses on one crowded machine. The one-core rigs say that it costs a starved host about 5 s, which would take the 4,000 past 15 s.
But the rigs' load is a guess, and their cores differ by more than that. Catch-up now also takes [its limit from the push's estimate of the link](one-estimate-of-a-link.md), which has never met a real tunnel or a stolen core.

So: does the last edge still take under 15 s, with no miss and no lease lost? 1,000 servers on 56 machines gave the same time as 4,000 before, so they are asked first.

**It does not.** One run of f5a7f3e9, with seed 307, and no other:

| | 7d01a60d, above | Now |
|---|---|---|
| The last edge | 12.7 s | **16.7 s** |
| Miss `fast` (on starved machines) | 1 (1) | **18** (0) |
| Europe's p95 / p99.9 in the first 10 s, ms | 108 / 341 | 121 / 912 |
| The median reader in Zurich, Vienna and Copenhagen | 6.9 to 7.1 s | 7.0 to 7.2 s |
| The same in London, Frankfurt and Amsterdam | 7.9 to 10.5 s | 11.2 to 11.6 s |
| Readers outside Europe that took over 2 s | Over 90 | None |

No safety check failed, no cache was emptied, and the logs have six lines on links. The median machine was 50% busy, and 95% in its busiest second. The hypervisor took 7% of its time, and 16 of the 56 were starved.

Cities on machines with room took as long as before, and those on full ones 1 to 6 s longer. That is what the rigs said of the niceness. But the machines and the push differ too, so one run does not show it.
The worst miss was in London, on a machine with 32 edges that was 100% busy. That edge logged about ten changes of its city's roles in 7 s, and was a feeder for part of them.
Seven misses were in Asia, and I did not trace them. Two were in Bangkok, where a feeder on a full machine took its link for 11 Mbit/s for half a second. So a busy host can still pass for a thin link.

So no priority suits both kinds of machine, and 4,000 were not tried. The work itself must shrink: the push takes a quarter more of a feeder than in 0.4.0, and catch-up four times its roofline.
