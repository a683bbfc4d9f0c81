# Admitting what arrives in time

## The questions for many machines

One machine has no stolen neighbours, no tunnels and no city that spans machines. So these need several:

1. Which of a feeder's own measures tells that its machine is nearly full, before purges are late, while a third of the machines lose time to a hypervisor?
2. Do sound servers that miss wait for their own cores, or behind a feeder or relay that is behind?
3. Does the design that follows from those answers keep the promise on 4,000 servers?
4. On the same machines, is the peak or the last server's catch-up slower than it was before these changes?

All but the third need only the machines' shape, so they use 916 servers in 28 of the brief's cities, on 46 machines of four cores.

## The signal

The load rose in steps on those machines, with no back-pressure from processors and no link-time optimisation. One run:

| Thousands of purges a second | 3 | 42 | 81 | 127 | 165 | 205 | 265 | 340 |
|---|---|---|---|---|---|---|---|---|
| Mean wait of a feeder's datagrams in ms, at the 90th percentile of feeders | 0.66 | 0.81 | 0.9 | 1.45 | 1.9 | 2.45 | 3.4 | 5.5 |
| Pooled p95 of purges in ms | 130 | 129 | 130 | 132 | 133 | 143 | 165 | 400 |

So the time for which a datagram waits in its socket rises well before purges are late. It is read on one clock, and no path's delay is in it.
[Feeders go first](feeders-go-first.md) answers the second question.

**Decision.** Each head tells the intakes what rate its machine could carry, from that wait and the rate that it has now.
An intake admits what all but a tenth of the servers can carry, and needs two cities to say so. It never goes under 50,000 a second.
The exact rules are in `crates/delivery/src/backpressure/`. 0.6.0 ignores the new message.

## Options

These are runs of the flood on 400 simulated servers, 20 to each machine of two cores. The first row is of the whole scenario, and the others of its first 15 s.

| Design | Servers that miss | Acknowledged a second |
|---|---|---|
| 0.6.0's | 232, and 47 lose their lease | |
| Heads report only once they wait, and aim at 1.7 ms | 61 and 98 | 470,000 |
| They report at each tick, and aim at 1 ms | 53 and 116 | |
| The time to wake is left out, and they aim at 0.8 ms | 0 and 0 | 300,000 |
| **They aim at 0.5 ms, or twice their usual wait** | 0, on a fresh seed | 205,000 |
| A slow start: begin low, grow, and cut when a tenth wait (`benchmarks/push/slow-start.patch`) | 0 | |

- The aim of 0.8 ms was too high for real machines. On the 916 servers it admitted 220,000 a second, and 274 and 182 missed on sound machines.
  At 0.5 ms it admitted 80,000 to 130,000, and 180 missed in a run in which one intake lost 59% of its time to the hypervisor.
- The slow start refuses a fleet that has room. In `large` on 700 servers, seed 1002, it failed `accepts` 293,408 times. The design that is kept refused nothing in three seeds.
- On one quiet machine with 50 real servers, 0cf9b7c2 and 5d8814aa both acknowledged 500,000 a second, three times each in turn. Their p95 was 70.7 to 73.7 and 69.1 to 73.3 ms.
  One of the new build's runs failed `accepts` for 0.11% of its purges. At the peak of 40,000 the two did not differ.
- Signals from purges' lateness, or from a machine's busy time, were not built.

## On 4,000 real servers

The build is 2256d4b2, with link-time optimisation. The later changes to pulls, trains and timeouts are not in it.
In each run 48 to 96 of the 200 machines were not sound. No check of safety failed, the checker excused nothing, and the load generator sent everything.

| Scenario, seed | Before: miss on sound machines | Now: miss; on sound machines | Lose their lease | Notes |
|---|---|---|---|---|
| `flood-and-after`, 8301 | All, and about 50 lose their lease | 2,116; **1,059** | 0 | 81,000 to 135,000 a second. The others' p95 / p99.9 is 150 / 650, where p95 was over 430. Two intakes lost 55 to 59% of their time. `never-lost` held on 4,842 reads |
| The same, 8302 | | 2,226; **1,235** | 0 | 109,000 to 168,000; 150 / 814. One intake lost 52% |
| The same, 8311, with intakes on other machines | | 1,018; **268** | 1 | 61,000 to 143,000; 148 / 1,907 |
| `lesser-flood`, 8303 | 43 | 503; **64** | | 160,000 to 189,000 |
| `half-hang`, 8304 | 21 | 299; **20** | 3 | |
| `no-majority`, 8306 | 14 | 193; **5** | | |
| `long-split`, 8305 | 7 and 35 | 165; 0 | | Most catch up in 7 to 8 s, and **the last in 31.7** |
| The same, 8307 | | 254; **35** | | **31.9 s** |
| `burst`, 8308 | 0 | 723; **287** | 1 | p95 of 146, where it was 129 |
| `peak-failure`, 8309 | 0 | 622; **211** | | 141 |
| `all-restart`, 8310 | 0 | 319; **40** | | 136 |

`accepts` held for the other publishers in 8301 and 8311. `lossy` was not run.

**The last three rows are worse than before.** In each, the machine of the burst's intake lost 38 to 44% of its time, which delays every purge of that stream.
The old build was not run on those machines.

**So is the last server's catch-up,** which took 15 s. Six servers failed `catch-up` in each run, on a machine that lost 60 to 63% of its time.
The feeders' new priority takes time from catch-up there, so it may be a cause.

## The two builds in turn

For the fourth question, e71043dd and cdd6baf2 ran in turn on 916 servers, without link-time optimisation. The share that a hypervisor took changed from run to run.

| Run | Build | Stolen from the burst's intake | Its wake-ups' p99 in ms | Machines of 54 that were not sound | p95 | Miss on sound machines | Last catch-up |
|---|---|---|---|---|---|---|---|
| `burst` | Old | 6% | 4 | 18 | 131 | 3 | |
| | New | 4% | 3 | 9 | 128 | 4 | |
| | Old | 20% | 9 | 12 | 131 | 6 | |
| | New | 40% | 35 | 18 | **156** | **116** | |
| | Old | 24% | 14 | 21 | 135 | 6 | |
| | New | 18% | 8 | 27 | **140** | **23** | |
| A minute's split at the peak | Old | 14% | 6 | 19 | 129 | 0 | 4.5 s |
| | New | 42% | 39 | 25 | **171** | **357** | 5.3 s |
| | New, with no right to raise a priority | 25% | 26 | 22 | **145** | **96** | 6.0 s |

**The new build had the four worst runs, so a regression is not ruled out.** Three of them had by far the latest wake-ups at the intake, and the fourth the most stolen machines.
With a sound intake the builds are alike. So they are in the simulator when the intake stalls for a quarter of the time: 181, 190 and 192 ms at p95 for the old, and 180, 190 and 192 for the new.
That leaves chance, or something in the new build or its load generator that draws more theft. The one run without priorities did not catch up sooner.

### On one crowded machine

0cf9b7c2 and cad41fa0 ran `benchmarks/catch-up/short.toml` in turn, with 142 servers on 32 cores and no link-time optimisation.

| Build | Catch-up in s | Miss | p95 | Other checks that fail |
|---|---|---|---|---|
| Old | 12.0, 9.5, 10.5 | 0, 0, 34 | 107, 102, 121 | None |
| New | 9.0, 7.8, 7.7 | **72, 25, 110** | 114, 117, 124 | **`accepts` for 5,356 purges in the first run, and `accepts-in-split` for 222,432 in the third** |

**Catch-up is a quarter faster, and fresh purges are later.** That is a regression, and it is untraced. The faster download and the pulls' new backoff are the first suspects for the misses.
The backlog is gathered at 330,000 purges a second, which the new admission may slow.

## What stands in the way

- **An intake that stalls delays its whole stream,** and still takes its share of a flood. Having it refuse heavy publishers first is untried.
- **A third of the machines are slow at once,** so the tenth of the servers that set the rate are slow ones, and it falls under 120,000.
- **The slowest sound machines are full at 130,000 to 180,000 a second.** [The profile is flat](what-a-flood-costs.md), so 400,000 needs another design, and not a tuning.
- **A head speaks for its city.** Once feeders go first, a full machine's leaves are late before any head waits.
- **A role moves in 1.1 to 2 s.** In `starved-fifth`, 1 to 4 servers miss and `not-hiding` still fails. In the two cities that I watched, only starved machines' own servers lost their leases.
- **Catch-up** takes about 600 ms of CPU for each server, on a roofline of 170. [Its entry](a-cheaper-catch-up.md) has the rest.
