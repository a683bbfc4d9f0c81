# Figures before 0.6.0

These stood in the manual until the speed work replaced them. The first three sections are from 824e6e39, and the last from 04710a66.
`W` is the world of measured round trips, and triples are p50 / p95 / p99.9 in ms.

## 4,000 real servers

`larkspur bench SCENARIO --servers 4000 --parts ...` ran once for each scenario, in the built-in world with emulated
links, on 200 four-core machines. The median machine was 33 to 41% busy. Between 48 and 66 machines were
[starved](../lab/harness/README.md) of processor time. No check failed but `fast`.

| Scenario | Load, s | Latency | Floor's p95 | Servers that miss | Of those, on starved machines | Leaf, relay, feeder, intake, % of a core |
|---|---|---|---|---|---|---|
| `lossy` | 10 | 80.1 / 125.2 / 150.6 | 115.6 | 26, by at most 0.4 ms | 7 | 2.7, 6.4, 13.3, 45 |
| `burst` | 10 | 74.8 / 128.9 / 151.9 | 119.1 | 38 | 38 | 3.4, 8.5, 15.2, 54 |
| `peak-failure` | 30 | 74.7 / 128.3 / 148.3 | 119.1 | 0 | 0 | 3.4, 8.4, 15.6, 55 |

CPU is the whole process's, and includes the link emulator.

## Catch-up

`larkspur bench long-split --servers 4000 --cached-keys 1000000` ran once on the same machines. Europe returned to a
backlog of 12 million purges. Nine servers in ten caught up within 8.0 s, and **the last took 18.8 s**, so the promise
of 30 s holds. Fifteen servers missed. No cache was emptied, no server elsewhere lost its lease, and the largest purge
state was 47 MiB. The limit is the processor, which about twenty servers shared.

## Against earlier releases

`larkspur bench SCENARIO --world W --servers 120 --seconds 6 --settle 1` ran on one otherwise idle 32-core machine,
without link-time optimisation. The builds ran in turn, three times each. Single figures are medians.

| | 0.4.0 | This release |
|---|---|---|
| Latency in `lossy`, with a floor of 116 at p95 | 63.2 / 121.7 / 141.2 | 64.4 / 122.5 / 141.6 |
| Latency in `burst` | 53.0 / 118.7 / 136.7 | 51.9 / 119.5 / 135.6 |
| Acknowledgement in `lossy`, p50 / p95 | 109 / 181 | 96 / 173 |
| Receipt, p95 | 494 | 390 |
| Bytes for each purge and server | 141 | 89 |
| Leaf, feeder, intake, % of a core | 4.6, 13.5, 35 | **4.7, 16.7, 45** |
| Crowded catch-up, s | 16.8, 20.1, 14.3 | 13.8, 11.9, 13.6 |
| Servers that miss in it | 132, 132, 132 | **5, 2, 129** |

The crowded catch-up is `bench benchmarks/catch-up/short.toml --servers 142`, with 132 servers in Europe. In this
release's third run the host withheld 35 core-seconds, and `accepts` failed too.

In three more pairs of `lossy`, the first version (c3445d8) had 57.3 / 120.7 / 143.8, against 64.6 / 122.6 / 142.0.
It was faster at the median, but its feeders took 32% of a core and its intakes 78%.

## The cost of signatures

These figures and the next section's are from 04710a66. The others are from before servers checked a signature on purges.
The command is the last section's, and `long-split` had `--seconds 51 --settle 5`. The builds ran in turn, and single figures are medians.
The machines were not idle: their hosts withheld 1 to 41% of the time.

| | 0.5.0 | With signatures |
|---|---|---|
| Latency in `lossy`, where no server misses | 63.9 / 122.7 / 142.5 | 67.2 / 125.4 / 150.7 |
| Bytes for each purge and server, in `lossy` | 86 | 142 |
| Latency in `burst`, with 4 to 17% withheld | 53.6 / 120.2 / 137.5 | 55.2 / 121.8 / 140.1 |
| Acknowledgements' p95 in those runs | 106, 96, 96 | 105, 127, 103 |
| Servers that miss in them | 0, 0, 0 | 0, 0, 0 |
| A leaf's and a feeder's protocol thread in them, % of a core | 4.7, 16.8 | **9.5, 22.0** |
| Servers that miss in `burst`, with 7 to 41% withheld | **16,** 0, 0 | **34, 30,** 0 |
| Catch-up in `long-split`, six runs, s | 2.3 to 2.7 | 2.2 to 3.2 |
| Servers that miss in those | None | **37, 36, 2, 36, 13, 1** |

## The manual's page at 50856c7e

This is the whole page as it stood before it became one table.

Figures are from AMD EPYC virtual machines. Those of [4,000 real servers](where-the-time-goes.md) and their catch-up are from commit 78ad2b56.
The rest are from [824e6e39](proof-of-0.5.0.md) unless they say otherwise, and the simulated ones used lower prices for processor time than the simulator now has.

Latency runs from a request reaching its intake to a server applying it, over all pairs of a purge and a server. The
*floor* is that time on the fastest network path. Times are in milliseconds, and triples are p50 / p95 / p99.9. A server
*misses* if its own p95 is over 150 ms or its p99.9 over 1 s. In the scenarios, every link loses 10% of its packets.
[The lab](../docs/lab.md) defines the scenarios.

`W` is a world of 90 cities, with round trips from [WonderNetwork](https://wondernetwork.com/pings)'s pings of July 2020.
It is not distributed with Larkspur. The built-in world's farthest cities are 145 ms away, which leaves them less room.

### Goals

| Work | Goal | Result |
|---|---|---|
| [4,000 real servers](#4000-real-servers-later) | No server on a sound machine misses | Met, **except for one server** in `long-split` |
| Their p95 | Within 6 of the floor | **Missed** |
| An intake's busiest thread in `burst` | Under 40% of a core | Met |
| Their [catch-up](#their-catch-up) | 10 s, with no lease lost elsewhere | **Missed** |
| [Catch-up on one crowded machine](a-crowded-catch-up.md), at 74a9b80b | 6 s, and no server misses | **8.1 to 8.4 s,** and none misses |
| A leaf's, relay's and feeder's [CPU on one machine](where-the-time-goes.md#against-23fc18e8-on-one-machine), at a73cfb5c, against release 0.5.1 | Half at 3,000 purges a second, and a third at 500,000 | 0.50, 0.51 and **0.59;** and **0.58, 0.75 and 0.88** |
| A server's purge state in catch-up | 64 MiB | Met |
| [The large world](#the-large-world), simulated and real | No server misses, and no intake thread is over half busy | **Missed** |
| Wide-area bytes for each purge and city, [simulated](#4000-simulated-servers) | 120, and 35 in a burst | **Missed** |
| Acknowledgements, simulated | 95 / 150 at p50 / p95 | **Narrowly missed** |
| Receipts, simulated | 400 at p95 | **Missed** |
| Thin links in Europe, one simulation of 1,000 servers | No server misses | **7 miss** |
| `sim cable-cut --world W`, one run | No server misses | Met |
| Receipts while servers crash and return, one simulation of 64 | The outage plus 0.5 s | **8.3 s at p95** |
| An overloaded origin, one `larkspur outage` for each event | Offered at most 1.5 times what it serves | 1.26 to 1.27, but **1.65** if it queues without limit |
| 1,000 new publishers a second, by `benchmarks/table/onboard.py --servers 30` | Each in force within 1 s | Met in one run: 0.7 s at worst |
| [A million publishers](packed-publishers.md) on an edge; on an agent | 150 MiB | 144 at rest; **292** with its gate |
| Their joins, on a busy machine | 1 s | **1.6 to 2.2 s; 4.4 to 4.8** |
| Varnish, nginx and Traffic Server under 40,000 purges a second, by `benchmarks/cache-hits/run BIN agent` | 95% of their own hits | **76, 82 and 73%** |
| [The feed](feed.md#measured) at 100,000 purges a second, by `benchmarks/feed/run.py` on 12 cores | Nothing missed; 500 at p95; ten followers slow nothing | Met; 36 to 303; **acknowledgements 1 to 7 later** |
| The product's source | 78,000 lines, under 2,500 of them C | **Missed:** 94,400 and 2,528 |
| The manual and the README | 35,000 and 900 words | Met: 32,500 and 700 |

### 4,000 real servers, later

`larkspur bench SCENARIO --world W --settle 2 --parts ...` ran once for each scenario, with emulated links. Twenty servers shared each of 200
four-core machines, and each intake had eight cores. A machine is *sound* unless a hypervisor took over a tenth of its time,
as happened to 59 to 78 of them. No check failed but `fast`.

| Scenario | Latency | Floor's p95 | Servers that miss | Of those, on sound machines | Leaf, relay, feeder, % of a core | An intake's busiest second, % |
|---|---|---|---|---|---|---|
| `lossy` | 81 / 132 / 193 | 115 | 54 | 0 | 3.3, 6.8, 13.1 | 36 |
| `burst` | 73 / 128 / 196 | 114 | 108 | 0 | 3.8, 8.5, 15.0 | 36 |
| `peak-failure` | 76 / 131 / 401 | 114 | 126 | 0 | 3.8, 8.4, 15.5 | 47 |
| `long-split` | 73 / 129 / 231 | 114 | 87 | **1** | 2.7, 4.8, 12.0 | 57 |

CPU is the protocol thread's, and includes the link emulator.

### Their catch-up

`long-split` above had `--cached-keys 1000000`. Europe returned to a backlog of 12 million purges. Nine servers in ten caught up
within 8.9 s, and **the last took 12.8 s**. No cache was emptied, and the largest purge state was 31 MiB. One server elsewhere
lost its lease, on a machine that was not sound. The limit is the processor, which twenty servers shared.

### 4,000 simulated servers

`larkspur sim SCENARIO --world W --seconds 3 --settle 1` ran once for each, at 04710a66. No server missed, and no check failed.
`long-split` had `--seconds 34 --settle 5`, which is a tenth of its length, and caught up in 2.2 s.

| Scenario | Latency | Floor's p95 | Last server, p95 | Acknowledgement, p50 / p95 | Receipt, p95 | Wide-area bytes for each purge and city |
|---|---|---|---|---|---|---|
| `lossy` | 69.5 / 121.2 / 140.3 | 115 | 143 | 96 / 153 | 429 | 431 |
| `burst` | 54.9 / 119.7 / 133.5 | 114 | 140 | 84 / 94 | 410 | 76 |
| `long-split` | 54.3 / 119.9 / 141.7 | 114 | 141 | 158 / 160 | 8,141 | 64 |

### The large world

**It does not keep the promise of speed.** `larkspur sim large --servers 1400 --cities 330 --settle 2 --seed 903` ran once, at 694d3fa3.
Its p95 was 130, on a floor of 117. Eight servers missed, at three sites with thin links, and none lost its lease. An intake's busiest thread took 84% of a core.

[1,400 real servers](1400-real-servers.md) kept up with 100,000 purges a second. Their machines could not carry the burst, and the run gave no latencies.

### Random faults

`larkspur sim chaos --seeds 8300000..8305000` lost no purge and served no old page. The table counts the seeds, of
5,000, in which a check failed. `no-over-purge` is a safety check: in its three seeds, unpurged copies were revalidated.

| `no-over-purge` | `fast` | `accepts` | `receipt-time` | `accepts-in-split` | `in-force` | `not-hiding` | `catch-up` | `kept` | `refuses` |
|---|---|---|---|---|---|---|---|---|---|
| **3** | **481** | 27 | 15 | 11 | 8 | 8 | 3 | 1 | 1 |

In [1,000 fresh seeds](proof-of-the-fixes-for-0.6.0.md) of the present code, `fast` failed in 92, and no check of safety failed.

### Beside NATS

[`benchmarks/nats/one_machine.py`](../benchmarks/nats/README.md) ran 40 servers in five cities on one busy machine, at
3,000 purges a second. These are ranges of three runs each, and every purge arrived. The floor is 72.5 / 126.0 / 141.5.

| | p50 | p95 | p99.9 |
|---|---|---|---|
| Larkspur | 74 to 75 | 129 | 146 |
| nats-server 2.9.10, with gateways and BBR | 220 to 224 | 597 to 606 | 1,040 to 1,222 |

### Goals measured on earlier builds

These were measured during this release's development, and not again. Each link gives the method.

| Work | Goal | Figure |
|---|---|---|
| [100 million objects](figures-before-0.5.0.md#parts) | 4 GiB, 0.1% needless fetches, ready in 10 s | 3.4 GiB, under 0.02%, and 7.0 and 10.5 s |
| [Readers with an ignored query](a-hundred-million-objects.md), on a day-old copy | 99% hits | 99.996% |
| [A majority of intakes restarts](coming-back-without-a-wipe.md) after a power cut, simulated | Back in 7 s, with every body kept | The intakes go on after 4.4 s. Purges wait for the missing ones |
| [The large world at 20,000 servers](figures-before-0.5.0.md#the-large-world), simulated | No server misses | **5 miss,** and `not-hiding` fails |
| [A server that was away for a day](a-day-away.md) | It keeps its cache | It does, after 291 s of catch-up |
