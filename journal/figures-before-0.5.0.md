# Figures before the proof of 0.5.0

This was the page of figures until [that proof](proof-of-0.5.0.md) replaced it. It mixes many builds, and "today" is the build of each section.

Latency runs from a request reaching its intake to a server applying it, over all pairs of an acknowledged purge and a server.
The floor is the same measure at the speed of the fastest path. [lab.md](../docs/lab.md) defines the scenarios and the report.

`W` is a world of 4,000 servers and 7 intakes in 90 cities, with round trips from [WonderNetwork](https://wondernetwork.com/pings)'s pings of
July 2020. It is not distributed with Larkspur. The built-in world has the same p95 floor, but its farthest cities are 143 ms away, which leaves them less room. All machines were AMD EPYC virtual machines.
Times are in milliseconds, and triples are p50 / p95 / p99.9.

## Simulated, 4,000 servers

`larkspur sim SCENARIO --world W --seconds 3 --settle 1` at f5a7f3e9, with 8 s of `sparse`. Figures are medians of three seeds. **The goals for bytes and CPU are missed.** On real processes, intakes and feeders take more CPU than in 0.4.0.
[The journal](what-the-new-push-costs.md) compares the two, on real processes too.

| Scenario | Latency | p95 to the last server | Miss `fast`, by seed | Acknowledgement p50 / p95 | Wide-area bytes for each purge and city | Leaf, relay, feeder, % of a core |
|---|---|---|---|---|---|---|
| `lossy` | 68.8 / 120.8 / 140.1 | 143 | 0, 0, 0 | 96 / 152 | 265 | 1.6, 4.6, 12.5 |
| `stalls` | 69.8 / 121.8 / 141.5 | 162 | 0, 0, 0 | 97 / 153 | 291 | 1.6, 4.4, 12.1 |
| `burst` | 54.1 / 119.1 / 133.1 | 139 | 0, 0, 0 | 84 / 93 | 63 | 3.6, 8.6, 14.5 |
| `sparse` | 62.1 / 118.3 / 141.4 | 168 | 0, 0, 0 | 99 / 155 | 14,016 | 0.8, 1.6, 6.4 |

The push's other figures on this page, apart from [catch-up](#catch-up)'s, are of earlier releases, which had other routes and no erasure code.

`larkspur sim SCENARIO --world W --seed 3071 --seconds T --settle 1`, at 56c5fe0, one run each. The simulator charges for CPU time, but not for hashing pushed frames, and its machines are uneven.
"Last" is the p95 of the time to the last server. Runs this short leave `never-lost` and mostly `bounded-staleness` nothing to examine.

| Scenario | T | Latency | Floor's p95 | Last | Miss `fast` | Datagrams/s for each server | Bytes for each purge and server | Busiest sender, Mbit/s |
|---|---|---|---|---|---|---|---|---|
| `steady` | 6 | 65.4 / 119.0 / 139.9 | 115.2 | 140.7 | 0 | 496 | 116 | 35 |
| `stalls --group 8` | 6 | 66.6 / 121.0 / 141.0 | 115.2 | 154.2 | 0 | 465 | 110 | 37 |
| `stalls --stalls 15` | 6 | 69.2 / 125.1 / 160.5 | 115.2 | 206.4 | 0 | 442 | 104 | 39 |
| `burst-frankfurt` | 6 | 68.7 / 124.4 / 138.0 | 117.2 | 147.5 | 0 | 997 | 23 | 69 |
| `burst-tokyo` | 6 | 84.5 / 132.2 / 143.3 | 129.8 | 151.5 | 0 | 1,012 | 24 | 78 |
| `burst-stalls` | 6 | 55.6 / 119.3 / 139.4 | 113.8 | 178.0 | 0 | 996 | 23 | 69 |
| `burst-stalls --group 8` | 6 | 55.3 / 119.1 / 139.2 | 113.8 | 164.1 | 0 | 1,010 | 23 | 83 |
| `burst-stalls --stalls 15` | 6 | 58.1 / 123.6 / 177.9 | 113.8 | 249.6 | **9** | 1,021 | 23 | 89 |
| `starved` | 10 | 55.7 / 119.9 / 292.0 | 113.8 | 571.2 | **32** | 999 | 23 | 98 |
| `starved` | 20 | 55.3 / 119.4 / 2,573 | 113.8 | 10,061 | 0 | 1,010 | 23 | 135 |
| `slow-servers` | 6 | 55.1 / 118.9 / 137.6 | 113.8 | 186.0 | **7** | 1,019 | 23 | 915 |
| `slow-servers` | 20 | 56.6 / 119.7 / 136.3 | 113.8 | 147.6 | 0 | 1,054 | 23 | 926 |
| `thin-hub` | 6 | 55.3 / 118.6 / 134.7 | 113.8 | 143.9 | 0 | 995 | 23 | 63 |
| `peak-failure` | 21 | 55.4 / 119.4 / 137.3 | 113.8 | 155.7 | 0 | 950 | 22 | 198 |
| `regional-loss`, 1,000 servers | 15 | 52.3 / 117.7 / 141.4 | 113.8 | 232.0 | 0 | 1,283 | 27 | 58 |
| `rolling-restart`, 1,000 | 32 | 53.6 / 117.5 / 134.3 | 113.8 | 140.2 | 0 | 1,266 | 25 | 239 |
| `flood`, 1,000 | 10 | 53.6 / 119.6 / 173.4 | 113.8 | 336.0 | 0 | 9,402 | 10 | 656 |
| `overload`, 1,000 | 12 | 73.9 / 126.9 / 158.1 | 116.0 | 222.4 | 0 | 6,187 | 10 | 826 |
| `stretch`, 20,000 | 2 | 67.0 / 125.2 / 150.2 | 113.1 | 160.8 | **120** | 3,559 | 18 | 581 |

Latencies include servers that are themselves stalled or starved, and misses do not. Apart from `fast`, only `not-hiding` failed, on 43 reads in the longer `starved`. `flood` acknowledged all of a million purges a second, and in `peak-failure` the worst 10 s had a p99.9 of 139.2.

| Goal that is missed | Measured |
|---|---|
| None misses in `starved` and `slow-servers` | 32 and 7 when the run is cut short, since the seconds before a starved server loses its role then count for more |
| None misses with stalls of 15% | Nine in `burst-stalls`, in Perth and Bangkok |
| No role changes more than once in `starved` | Six at one server in the longer run, with the fleet's start |
| None misses in `stretch` | 120 of 20,000, in three far cities |
| `steady` and `lossy`: p95 within 3 and 4 of the floor | 3.8 and 4.8 |
| `stalls` and `burst-stalls`: within 5 | 5.7 and 5.5 |
| `burst`: within 4, and the last server within 150 | 4.6, and 7.2 through Frankfurt; 151.5 through Tokyo |
| `sparse`, `thin-hub`, `slow-servers`, `overload` and `stretch`: within 2 of [0.2.0](figures-of-0.2.0.md) | 2.4 to 4.2 above it, and 7.2 in `stretch`. `overload` now admits nearly twice as much |
| Receipts in `lossy` within 450 at p95 | 470. Four runs of 3 s with other seeds gave 472 to 795, on about 90 receipts each. [The journal](leases-in-rounds.md) has the trade |

### The large world

**It does not keep the promises yet.** `larkspur sim large --settle 0`, one run each. `not-hiding` fails in every run. [The journal](one-estimate-of-a-link.md) has the causes.

| Servers at 330 sites | Build | Seed | Miss `fast` | An intake's busiest thread, % of a core. The goal is 50 |
|---|---|---|---|---|
| 20,000 | dae3179a | 51 | 5 | 83 |
| 1,400 | 2e4381ed | 61, 62 | 0, 6 | 69, 70 |
| 1,400, with the cable cut in the burst. `accepts-in-split` fails too | 2e4381ed | 2 | 39 | 93 |

### Chaos

Seeds in which a check failed, of `larkspur sim chaos --seeds FIRST..`. The goals are none for safety in 5,000 seeds, and 1% for each of the rest.

| Build | First seed | Seeds | `audit` | `fast` | `in-force` | `accepts` | `accepts-in-split` | `receipt-time` | `not-hiding` | `refuses` | `catch-up` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| ef920b3, development | 7100000 | 1,000 | 0 | **55** | 1 | 8 | 1 | 2 | 0 | 0 | 0 |

Every seed ended. No other check failed, so no read was stale. The journal has [earlier sweeps](the-last-two-faults.md#sweeps),
and [what stands beside the misses of `fast`](what-chaos-still-misses.md).

## Real processes, 4,000 servers

`larkspur bench SCENARIO --world W --parts ...`, with emulated links, on 200 four-core machines, in turn with release 0.2.0. Today's build was 6fb8248 or 56c5fe0, which differ only in catch-up's pace.
The load lasted 10 s, or 30 in `peak-failure` and 6 in `flood`. Traffic between machines passed through a user-space tunnel on their own cores, and [that time counts towards a link's delay](../docs/developers/bench.md).
No check but `fast` failed. Only today's runs of the first three scenarios settled long enough for `never-lost`, and only `peak-failure` gives `saved` and `catch-up` anything to examine.

Brackets give the last server on a machine that was not [starved](../docs/developers/bench.md#bench), and how many of those that missed were on one.

| Scenario | Seed | Version | Latency | Last | Miss `fast` | Starved machines | Most time stolen |
|---|---|---|---|---|---|---|---|
| `lossy` | 91 | Today | 69.1 / 123.2 / 143.0 | 182.9 (148.4) | **13** (13) | 10 | 46% |
| | | 0.2.0 | 67.1 / 122.2 / 142.6 | 160.6 | 0 | 9 | 59% |
| `lossy` | 92 | Today | 68.7 / 122.6 / 142.3 | 148.5 (148.4) | 0 | 5 | 20% |
| | | 0.2.0 | 66.1 / 121.8 / 142.2 | 154.4 | 0 | 2 | 13% |
| `lossy` | 93 | Today | 68.9 / 123.3 / 143.4 | 217.6 (149.2) | **15** (15) | 7 | 56% |
| | | 0.2.0 | 67.3 / 121.9 / 142.2 | 155.8 | 0 | 5 | 39% |
| `burst` | 91 | Today | 58.5 / 121.9 / 141.4 | 154.1 (151.6) | 0 | 6 | 30% |
| | | 0.2.0 | 53.7 / 119.9 / 150.7 | 197.8 | 0 | 8 | 29% |
| `burst` | 92 | Today | 58.8 / 121.4 / 141.5 | 150.8 (150.8) | 0 | 1 | 13% |
| | | 0.2.0 | 53.8 / 119.4 / 140.8 | 183.4 | 0 | 7 | 36% |
| `burst` | 93 | 0.2.0 | 54.9 / 120.1 / 151.2 | 225.6 | **17** | 10 | 40% |
| `peak-failure` | 91 | Today | 58.9 / 122.7 / 142.8 | 160.1 (159.0) | 0 | 4 | 28% |
| | | 0.2.0 | 54.6 / 120.1 / 154.0 | 194.7 | 0 | 5 | 21% |
| `peak-failure` | 92 | Today | 58.5 / 121.9 / 140.8 | 155.0 (155.0) | 0 | 2 | 18% |
| | | 0.2.0 | 55.0 / 120.3 / 144.6 | 194.8 | 0 | 3 | 24% |
| `peak-failure` | 93 | Today | 58.8 / 123.3 / 146.9 | 168.8 (158.5) | 0 | 7 | 26% |
| | | 0.2.0 | 55.0 / 119.4 / 145.2 | 191.0 | 0 | 13 | 31% |
| `flood` at 120,000/s | 92 | Today | 61.3 / 125.7 / 162.1 | 282.4 (197.2) | **18** (18) | 8 | 23% |
| `flood` at 200,000/s | 91 | Today | 62.7 / 129.0 / 1,990 | 4,838 (292.8) | **94** (82) | 7 | 14% |
| `lossy`, built-in world | 94 | Today | 78.5 / 125.0 / 148.0 | 155.9 (153.3) | 0 | 8 | 19% |
| `burst`, built-in world | 94 | Today | 73.5 / 129.3 / 177.4 | 182.8 (165.8) | **16** (8) | 5 | 18% |
| `lossy --add-transit` | 93 | Today | 72.2 / 127.5 / 147.8 | 155.5 (155.4) | 0 | 4 | 16% |
| | | The first, c3445d8 | 65.7 / 127.9 / 153.0 | 162.1 | **19** | 5 | 19% |

The floor's p95 is about 115 in `lossy`, 113.8 in the bursts, and 119.1 for the built-in world's burst. Today's third `burst` did not start, because a port was taken.

| Goal | Measured |
|---|---|
| `burst`: none misses, p99.9 within 150, the last server within 160 | Met in both runs, but not on the built-in world |
| `peak-failure`: none misses | Met in all three |
| `peak-failure`: p99.9 within 160 in the worst 10 s | 148, 145 and **186**. 0.2.0 had 172, 165 and 166 |
| `lossy`: none misses, the last server within 150 | **Met in one run of three.** In the others a machine lost about half of its time to the hypervisor. 0.2.0 loads the machines less, and had no miss |
| `lossy`: p95 within 5 of the floor | **7.4 to 8.5** |
| `flood`: none misses at 200,000 a second | **Missed.** The median machine was 62% busy, and the busiest 98%. The highest rate with no miss is 40,000, and at 120,000 only servers on starved machines missed |

| Cost, today and in 0.2.0 | `lossy` | `burst` |
|---|---|---|
| The median machine, percent busy | 37 and 25 | 42 and 44 |
| Datagrams a second for each server | 430 and 260 | 900 and 780 |
| A leaf, in percent of a core. The goal is 3 in `lossy` | **3.3** and 1.7 | 4.1 and 3.4 |
| A feeder, or a head | 15 and 16 | 16 and 20 |
| An intake | 48 and 29 | 50 and 34 |
| Receipts, p95 | 581 to 765, and 525 to 541 | 438 to 578, and 530 to 536 |

### Catch-up

A backlog of 12 million purges, at 10% loss, on real processes. No cache was emptied. The promise of 30 s holds. **The goals of 10 s, and of 6 s on one machine, are missed.**

`larkspur bench long-split --servers 4000 --cached-keys 1000000` in the built-in world, which has 1,088 of those servers in Europe, at 7d01a60d with thin link-time optimisation.
The 200 machines had four cores each. The median one was 38% busy, and 91% in its busiest second.

| Seed | The last edge | Miss `fast` | Lost a lease outside Europe | Europe's p95 / p99.9 in the first 10 s |
|---|---|---|---|---|
| 205 | 11.8 s | 0 | 0 | 97 / 225 |
| 206 | 12.6 s | **10**, on starved machines | **8** | 97 / 271 |

Catch-up now gets less of a contested core than in those runs. At f5a7f3e9, one run of 1,000 servers on 56 such machines took **16.7 s, and 18 missed `fast`**. The median machine was 95% busy in its busiest second.

`larkspur bench benchmarks/catch-up/short.toml --servers 142`, in a world with 132 of them in Europe, on one machine of 32 cores, took 11.6 and 10.0 s with [that share](who-gets-the-core.md). None missed `fast`.
The limit is the processor: an edge spends 0.8 core-seconds. The journal has [every run](catch-up-on-many-machines.md), and [the costs](catch-up-on-full-cores.md).

### Faults from outside

[`tests/promises`](../tests/promises/README.md#on-real-machines) is a checker written apart from the code. At 4942f45 it ran for 10 minutes on 17 virtual machines, about 30% busy, with the emulator off.
Each intake had a two-core machine, and eight more each ran a built-in edge, a Varnish and an nginx. One of those was the shield of three others.
Four sites were 80 to 250 ms apart by round trip, with 10% loss. The traffic ran through tunnels, and these machines' speeds vary.

Under 40,000 purges a second came four splits, two thin links, a paused site, clocks stepped by an hour, killed agents, three full disks, three revoked edges, a moved intake and a replaced one.
Power was cut to one edge machine, then to every machine outside a cut-off site with three intakes wiped, and then to all intakes, of which four returned.

| Measure | Result |
|---|---|
| Checks | None failed, on 474,545 reads and 18.7 million acknowledged keys. The load had no changes to the publishers. |
| Reads 150 ms after a purge, at connected edges | 0 of 9,972 were old. 145 of them started over 25 ms late. |
| Purges not acknowledged within 1 s | 0 of 20,956 |
| Bystander reads that missed | 20 of 83,305. 12 followed a forward step of the clock. |
| Unpurged copies kept through an agent's death or a power cut | 380 of 380. nginx's files had been synced, as Linux would have done. |
| From a heal to hits, at worst | 2.1 s |
| From the start of four of seven intakes to hits everywhere | 22.7 s |

The same machines were upgraded under that load by the changelog's steps: from 0.2.0 with all three caches and the shield, and from 0.1.0 with built-in edges. None of 88,290 reads was stale.
Every intake kept its 8 MB of log byte for byte, and all 294 receipts for earlier purges said `done`.

At 2255936, each lane of `tests/promises/run --full` ran once on a four-core machine of its own, with the lane of agents and three upgrades from each earlier release. It did not pass as a whole.

| Checks | Result on 1,856,144 reads |
|---|---|
| All 23 for safety | Passed. 315 results were excused to an erring clock. An earlier run failed `no-over-purge` once: see [its cause](bugs/unknown-age-taken-for-new.md). |
| `in-force` | **Failed.** 142 of 2,769 reads were late, for 13 changes. |
| `open-loop` | One lane's harness skipped 5.6% of its stories, where 5% may be. |
| The other 15 for liveness | Passed. 17 of 24,932 reads were old at 150 ms and none at 1 s, and every one of 20,819 requests was acknowledged within 1 s. |

[The journal](independent-check.md#the-last-runs) has every run, and the long model checks.

## Against earlier releases

Real processes of a release build at 6fb8248, on one otherwise idle 32-core machine. The builds ran alternately, three times each, and the figures are medians and ranges.
A role's CPU is its whole process's, in percent of a core, and includes the link emulator.

### At normal load

`larkspur bench lossy --world W --servers 160 --seconds 6 --settle 0`. No server missed `fast`.

| | 0.2.0 | Today |
|---|---|---|
| Latency, with a floor of 116.1 at p95 | 62.2 / 120.1 / 141.6 | 62.6 / 120.0 / 140.2 |
| Cores for all nodes | 7.7 (7.2 to 7.9) | **13.9** (13.6 to 14.5) |
| A leaf | 1.6 | 3.5 |
| A head, or a feeder | 10.0, on 38 servers | 11.7, on 76 |
| An intake | 24 | 29 |

**The goal of 1.25 times 0.2.0's cores is missed, at 1.8.** Two thirds of the cores go to feeders. Each city has two, which in a fleet this small is half of all servers.

### One intake

`benchmarks/intake/run.py BIN --seconds 3 --cases single no-flood single-flood` gives an intake 4 cores, and saves on a majority of seven on loopback, with no edges.

| | 0.1.0 | Today |
|---|---|---|
| Thousands of one-purge requests/s, on 1,000 connections | 122 (114 to 129) | **101** (100 to 113) |
| µs of CPU for each | 32 (28 to 32) | 33 (30 to 34) |
| Cores in use | 3.7 | 3.4 |
| Peak resident MiB | 69 | 203 |
| Other publishers' p50 / p99 with no flood, ms | 2.3 / 4.3 | 2.2 / 3.5 |
| The same from the start of one publisher's flood | 3.0 / 14.2 (12.3 to 16.8) | 3.7 / 16.4 (12.4 to 18.8) |

**The goal of 0.1.0's rate is missed.** Its p99 in a flood is missed by less than the noise, and no other publisher was refused. Batches were last measured before frames were sent in trains, at 3.0 million purges a second against 1.6.
[The journal](intake-roofline.md) has the roofline and what was tried.

### Credentials and true frames

`larkspur bench burst --world W --servers 120 --seconds 6 --settle 0`, against the same build with no MACs, signature checks, frame trailers or proofs. Both keep the packet key.

| | Without | With |
|---|---|---|
| p95 | 118.5 (118.3 to 118.5) | 118.6 (118.5 to 118.9) |
| Cores for all nodes | 11.3 (10.3 to 11.4) | **12.7** (11.5 to 13.5) |
| A leaf / feeder / intake | 3.6 / 12.0 / 33 | 4.5 / 13.2 / 34 |

p95 does not move, but **the goal of 5% more CPU is missed, at 12%** (12 to 18 in the three pairs). About 1% is cryptography. [The journal](true-frames.md#cost-on-a-quiet-machine) looks for the rest.

## Beside NATS

[`benchmarks/nats/run`](../benchmarks/nats/README.md), at b3c2e3f, against Debian sid's nats-server 2.15.1 with gateways and BBR. Fifteen 4-core machines in five sites held 40 edges, with delay and loss applied from outside, between sites.
Each run had 20 s at 3,000 purges a second, and delivered 100%. There were three with loss and two without. Clock error was at most 3.4 ms. The floor is 72.5 / 126.0 / 141.5.

| Loss | System | p50 | p95 | p99.9 |
|---|---|---|---|---|
| 0% | Larkspur | 74.5 | 129.0 to 129.1 | 143.0 |
| | NATS | 72.1 to 72.5 | 141.0 | 392 to 407 |
| 10% | Larkspur | 74.5 to 74.8 | 128.9 to 129.1 | 143.8 to 144.0 |
| | NATS | 217 to 218 | 586 to 603 | 1,002 to 1,037 |

With loss, p99.9 is a seventh of NATS's. p95 is 22% of it, and misses the goal of a fifth, which lies below the floor.

## Parts

On an otherwise idle 32-core machine, three runs each, unless a row says otherwise.

| Part | Command | Figure |
|---|---|---|
| What the [history](../docs/publishers/history.md) and `understood` cost an intake, in seven alternating pairs. The goal is 5% | `benchmarks/intake/run.py BIN --cases single batch`, against a build that keeps no text | CPU for each purge: 5% more singly (from 11% less to 14% more), and 9% more in batches (0 to 23%) |
| Gate, one core, a million objects | `cargo bench -p larkspur-gate` | 19 to 20 million purges/s when all match. 12 million late ones take 139 to 171 ms |
| Gate with 100 million objects of five tags, after a day at 3,000 purges/s and an hour at 100,000. Two runs on a busy machine | `cargo bench -p larkspur-shm --bench full_size` | 3.4 GiB, and under 0.02% needless fetches. It is rebuilt from its checkpoint in 7.0 and 10.5 s |
| nginx with 10 million objects on tmpfs, through 7 million purges and the loss of its gate. One run | `benchmarks/cache-hits/run BIN large --workers 5 --purges 7000000` | 8 needless fetches in 98,997 reads. Ready 4.5 s after the loss |
| The edge's disk, with pages of 64 KiB at ten times the memory. One run on a busy machine | `benchmarks/disk/run BIN 128 65536` | 105 µs of CPU for a read from the page cache and 258 from the disk, against nginx's 50 and 167 |
| Hits on 4 cores, 1 KiB pages, against Varnish 7.1.1 with xkey, likewise | `benchmarks/cache-hits/run BIN` | 171,000 to 204,000/s against 78,000 to 88,000. Release 0.1.0: 173,000 to 203,000 |
| The same under 40,000 tag purges/s in hundreds | The same | 170,000 to 185,000 against 80,000 to 85,000. Release 0.1.0: 171,000 to 190,000 |
| Edge's peak memory under six hard loads, release build on a busy machine | `benchmarks/cache-hits/run BIN memory [--memory-mib N]` | 123 to 134 MiB with `memory_mib = 128`, and 1,029 to 1,143 with 1,024 |
| Log commit at 40,000 purges/s, one run on a lightly loaded machine | `cargo bench -p larkspur-log` | 0.34 ms at p50 and 0.86 at p99. Opening 1.2 GB from the page cache takes 0.4 to 0.8 s |
| `http-cache-tests` 0.4.5, against Varnish | `tests/http-cache/run BIN [--varnish]` | 265 of 350 against 216. Of the 165 required, 155 against 105 |

## Changes to the publishers

`benchmarks/table/onboard.py BIN --servers 30 --seconds 10` adds 1,000 publishers a second at seven intakes, each with its own `PUT`. Times run until a change is in force on the last node, with development builds.
**The goal of 1 s is missed under loss.** [The journal](a-thousand-publishers-a-second.md) has every run.

| Case | p50 / p95 |
|---|---|
| No loss, two runs on a quiet machine | 515 / 849 and 437 / 615 |
| A third, on a starved host | 7,500 / 10,400 |
| With a million in the table and 8 edges, on a busy machine | 616 / 999 |
| 10% loss, two runs on an overloaded machine | 860 / 2,100 and 1,900 / 4,300 |

## Varnish and nginx

`benchmarks/cache-hits/run BIN agent`: 1 KiB pages read at random, with 40,000 tag purges a second. The cache and its [agent](../docs/operators/agent.md) share 4 cores.
Each share is of the hits that the cache alone served just before, with no purges, as a median and range. **The goal of 95% is missed.**

| Cache | Share of its own hits | A purge overtakes a fetch, and the old version stays | Runs |
|---|---|---|---|
| Varnish with the agent | 83% (83 to 86) | 0 of 60 | Three with `--pages 500000 --runs 6 --seconds 1` (06752096). The host withheld time in two |
| nginx with the agent | 86% (76 to 91) | 0 of 60 | The same |
| Varnish with purges forwarded to xkey singly | 41% (37 to 46) | | Nine, on a quiet machine (2c6378a) |
| The same in hundreds. It acknowledged only 11,000 to 17,000 a second | 98% (87 to 103) | 60 of 60 | The same |

The overtaking purges are from 2c6378a, where Varnish alone served 91,900 hits a second and nginx 108,900.

Under the same purges, [Traffic Server](traffic-server.md) takes 42 µs of CPU for a hit, against 32 alone, on a busy machine. So it keeps about 75%.

`benchmarks/cache-hits/run BIN instructions` counts the instructions for a hit with callgrind, which leaves out the kernel (06752096).

| Cache | The reader asks for | Alone | With the module |
|---|---|---|---|
| nginx | The URL that filled the copy | 22,600 | 28,100 |
| nginx | A query that the cache ignores | 22,800 | 32,800 |
| Varnish | The URL that filled the copy | 78,800 | 90,800 |
| Varnish | A query that the cache ignores | 79,400 | 93,600 |

## Shields

`benchmarks/cache-hits/run BIN shields [--cache C]`: origin requests for 12,000 reads at 12 edges, without a [shield](../docs/operators/shields.md) and with one. Each is one run of a
development build on a busy machine.

| Load | Built in | Varnish | nginx |
|---|---|---|---|
| 1,000 pages once at each edge, under 40,000 purges a second and 10% loss | 12,000 and 1,001 | 12,000 and 1,001 | 12,000 and 1,000 |
| No majority of intakes, and 2,000 reads a second of ten pages | 7,657 and 1,185 | 11,326 and 1,186 | 11,809 and 1,186 |
| The same, of 1,000 pages by Zipf's law | 11,300 and 8,070 | 11,893 and 8,053 | 11,982 and 8,062 |

In the first row the shield holds a request for about 40 ms at the median. Purges reach it that much later than its children, and the lab does not delay HTTP.
