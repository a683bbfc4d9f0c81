# The proof of 0.5.0

Earlier releases ended with their last changes untried, and with figures from several commits. This time the product's behaviour is frozen first, and everything is measured afterwards.

## Questions for many machines

One machine of 32 cores holds about 160 real servers. There half of all servers are feeders, no city has a second level, and no datagram meets a real link. The simulator holds the whole fleet, but it missed both the stall of 0.4.0's catch-up and the rise in an intake's CPU.
The push has been replaced since 4,000 real servers last ran `lossy`, `burst` or `peak-failure`. So these are open:

1. Does every one of the brief's 4,000 servers keep every promise in `lossy`, `burst` and `peak-failure`? Only the full fleet has cities of 150, with relays behind their feeders. 200 four-core machines are the fewest that have held it.
2. Does `long-split` end within 15 s on that fleet, twice, with fresh seeds? It did at 7d01a60d, but [a later run of 1,000](catch-up-on-many-machines.md#with-less-of-the-core) took 16.7 s.
3. Does the large world do on real processes what the simulator says? About 1,400 servers is the least that gives 330 sites their uneven sizes, and the simulator's runs of that size can stand beside it. It needs no more machines than the first question. 20,000 are tried only if it holds.
4. Added when the first `long-split` had taken 18.8 s, so that a second could not mend the answer: is the bulk thread's niceness the cause? It was 3 in the runs of 11.8 and 12.6 s, and is now 5. The push and the machines differ too, so only the same build on the same machines, with that one constant changed, can say. A second seed follows only if it ends within 15 s.

## The answers

All ran on the same 200 machines, in the built-in world, at 824e6e39 with thin link-time optimisation. No other run was made, and no safety check failed.

| Scenario | Seed | Latency, ms | Miss `fast` (on starved machines) | Where | The last edge's catch-up | Median machine busy, most stolen |
|---|---|---|---|---|---|---|
| `lossy` | 403 | 80.1 / 125.2 / 150.6 | 26 (7) | São Paulo, Auckland, Montevideo | | 33%, 53% |
| `burst` | 404 | 74.8 / 128.9 / 151.9 | 38 (38) | Marseille, Delhi | | 41%, 57% |
| `peak-failure` | 405 | 74.7 / 128.3 / 148.3 | 0 | | 1.2 s | 39%, 48% |
| `long-split` | 401 | 80.6 / 129.8 / 152.9 | 15 (0) | Perth, Amsterdam, Atlanta | **18.8 s** | 38%, 45% |
| The same at niceness 3 | 402 | 78.5 / 129.4 / 153.9 | 36 (8) | Perth, Melbourne, Johannesburg, Istanbul | **15.2 s** | 37%, 44% |
| `large`, 1,400 servers | 406 | 98.6 / 356 / 5,338 | 1,397 (450) | Everywhere | 0.4 s | 52%, 55% |

1. **Not quite.** Only `peak-failure` kept every promise. In `lossy` the worst server's p95 was 150.4 ms, in a world whose floor for it is up to 144.6. An earlier release had no miss in one such run, and 16 in a `burst`.
2. **No.** The promise of 30 s holds, but not with half to spare.
3. **No.** The simulator has 3 misses with the same seed. On real processes, 47% of the purges that `accepts` judged were refused or late, and six servers lost their leases. The load generator shares the intakes' machines and fell 3.5 s behind, and the busiest of those was 75% busy over the whole run. So the run does not say how much is the product's. I did not trace it, and did not try 20,000.
4. **Only in part, if at all.** I had expected niceness 3 to bring back 12 s. It gave 15.2 s and more misses, so it stays at 5. The median reader took 7.3 and 7.1 s, and the ninth in ten 8.0 and 8.3. The tail is two or three machines, and other ones each time, so one run of each cannot rank the two. What is left is the cost of a chunk, at four times its roofline, and the dearer push beside it.

## NATS on one machine

The earlier comparison took fifteen machines, only because delay and loss had to come from outside. Network namespaces with a tunnel in user space give the same figures to within 3%, apart from NATS's p99.9.

| System | Seeds | p50 / p95 / p99.9, ms |
|---|---|---|
| Larkspur | 4, 5, 6 | 74.4 / 129.0 / 146.1; 74.6 / 128.7 / 146.0; 75.4 / 128.8 / 145.9 |
| NATS 2.9.10 | 4, 5, 6 | 220 / 602 / 1,222; 222 / 606 / 1,184; 224 / 597 / 1,040 |

Seeds 1 to 3 had no NATS server installed, and Larkspur's were within 1 ms of these. NATS's seed 6 ran twice: the first lost its report, because my script let a namespace go with packets under way.

## A record under faults

A model tester recorded 398,121 reads and 40,432 acknowledged requests under 533 faults, on real processes. Nothing broke the six safety promises, `kept` or `revocation`. The lane of true forks is exempt from `kept` and `no-over-purge`, and emptied 18 caches.
**The check still failed.** Ten of 165 changes of origin were not done 30 s after the heal, probably by the 80-minute wait after reboots. One receipt stayed at `covers: first` after a fork. Nine rules on time were late while the emulator lagged by up to 24 s, and were not traced.

The upgrade from 0.4.0 passed in all three orders, and nginx kept its copies. Folders of 0.3.0, 0.2.0 and 0.1.0 lost none of the 240, 245 and 200 purges that were looked for.
In a live upgrade from 0.1.0, which is no longer promised, 153 of 3,610 reads were old after `done`. The three that were read came from edges still on 0.1.0.

## Chaos

Of 1,625 seeds at f5a7f3e9, three failed `no-over-purge`: 8201242, 8201393 and 8201644. In each, a rebooted intake's peers took longer to answer than its wait of 3 s, by delay or slow syncs. It went on with a bare majority and swept, so each copy was revalidated once.
The guarantees allow a bare majority that, so the checker may be what is wrong. It is unchanged, and one seed is an expected failure.

The 5,000 seeds at 824e6e39 had three with the same symptom, which were not traced: 8301512, 8303443 and 8304104. Nor were `kept` in 8303757, `refuses` in 8301153, or `catch-up` in 8300366, where an edge stayed unconfirmed.
`fast` failed in 9.6% of seeds, against 5.5% at ef920b3, whose chaos drew other faults.

One change of behaviour came after all these runs: [a pending drop spares its cell's other pages](bugs/pending-drop-hit-a-bystander.md).

## One quiet machine

One otherwise idle 32-core AMD EPYC virtual machine. Builds ran in turn, older first, with no warm-up.
Build: `CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release -p larkspur`. W is the measured world.
Times are ms; triples are p50/p95/p99.9. "Last" is p95 to the last server. CPU is percent of a core. "Withheld" is the time that the machine's CPUs waited for the host's, summed over a whole round.

### 1. Against 0.4.0 (8a9fe682), real processes

Each round ran the three commands below. `bench` gave no wide-area bytes in either build, so bytes are for each purge and server.

| Seed | Withheld, 0.4.0 | Withheld, 824e6e39 | Host CPU s, 0.4.0 | Host CPU s, 824e6e39 |
|---|---|---|---|---|
| 82401 | 1.59 s | 18.12 s | 1,548 | 1,759 |
| 82402 | 13.94 s | 5.18 s | 1,629 | 1,783 |
| 82403 | 2.71 s | 34.81 s | 1,570 | 1,760 |

`larkspur bench lossy --world W --servers 120 --seconds 6 --settle 1 --seed S --json`. None missed `fast`, and no check failed.
Floor 53.9 to 54.1 / 116.1 to 116.7 / 138.6; the acknowledgement's 86.3 / 169.4.

| Build | Seed | Latency | Last | Ack p50/p95 | Receipt p95 | Bytes | Leaf/feeder/intake, process | The same, protocol thread | Purge state, bytes | Busy % |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 82401 | 63.2/121.8/141.3 | 141.4 | 109.5/181.0 | 494.4 | 140.2 | 4.6/13.5/34.9 | 4.1/12.9/20.2 | 2,907,202 | 47.5 |
| 0.4.0 | 82402 | 62.8/121.5/141.1 | 141.3 | 108.6/180.4 | 657.6 | 140.8 | 4.4/13.1/32.7 | 3.9/12.6/19.5 | 2,827,972 | 44.7 |
| 0.4.0 | 82403 | 63.2/121.7/141.2 | 141.4 | 108.9/181.7 | 402.4 | 141.3 | 4.8/14.2/35.4 | 4.2/13.6/20.9 | 2,843,284 | 50.0 |
| 824e6e39 | 82401 | 64.0/122.4/141.6 | 141.6 | 95.8/172.3 | 394.4 | 88.5 | 4.7/16.7/45.2 | 4.2/16.1/24.9 | 2,098,517 | 54.9 |
| 824e6e39 | 82402 | 64.4/122.5/141.5 | 141.8 | 96.0/173.3 | 388.0 | 88.8 | 5.1/17.6/48.4 | 4.5/17.0/26.3 | 2,046,869 | 57.8 |
| 824e6e39 | 82403 | 64.8/122.6/141.6 | 141.6 | 95.4/172.5 | 390.4 | 87.7 | 4.5/15.9/44.2 | 3.9/15.4/24.7 | 2,092,661 | 52.6 |

`larkspur bench burst --world W --servers 120 --seconds 6 --settle 1 --seed S --json`. None missed `fast`, and no check failed.
Floor 45.4/116.1/128.6; the acknowledgement's 77.3 / 86.3. In 824e6e39's first two runs the report warned that the machine limits the figures.

| Build | Seed | Latency | Last | Ack p50/p95 | Receipt p95 | Bytes | Leaf/feeder/intake, process | The same, protocol thread | Purge state, bytes | Busy % |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 82401 | 53.0/118.7/135.1 | 131.8 | 97.5/116.7 | 384.8 | 27.3 | 5.6/15.2/41.4 | 5.1/14.7/21.3 | 4,605,002 | 57.5 |
| 0.4.0 | 82402 | 53.0/118.7/138.4 | 131.8 | 98.6/118.9 | 396.0 | 27.3 | 5.7/15.7/42.2 | 5.1/15.1/21.9 | 4,536,046 | 59.1 |
| 0.4.0 | 82403 | 52.9/118.7/136.7 | 132.3 | 98.1/118.7 | 388.8 | 27.3 | 5.7/15.9/42.7 | 5.2/15.3/22.1 | 4,643,812 | 59.5 |
| 824e6e39 | 82401 | 51.9/119.5/135.8 | 132.1 | 85.4/94.5 | 376.8 | 26.7 | 5.8/19.3/55.6 | 5.2/18.7/28.0 | 3,839,801 | 65.0 |
| 824e6e39 | 82402 | 54.4/119.3/135.6 | 132.0 | 85.3/95.1 | 387.2 | 26.5 | 5.9/19.5/56.5 | 5.3/18.9/28.4 | 3,790,103 | 67.0 |
| 824e6e39 | 82403 | 51.6/119.5/135.4 | 131.7 | 85.9/94.1 | 392.0 | 26.7 | 5.7/19.2/54.7 | 5.2/18.6/27.2 | 3,811,905 | 64.9 |

`larkspur bench benchmarks/catch-up/short.toml --world W/crowded-europe --servers 142 --settle 2 --seed S --json`. Floor 45.4/86.7/119.2.
All six reports warned that the machine limits the figures.

| Build | Seed | Catch-up, s | Miss `fast` | Other failed checks | Latency | Ack p50/p95/p99.9 | Leaf/relay/feeder/intake, process | Purge state, bytes | Busy % (busiest second) | 1% of timers late by, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 82401 | 16.8 | 132 | None | 58.9/106.0/1372.8 | 182.4/189.4/265.6 | 5.1/7.3/14.8/52.9 | 48,119,073 | 48.8 (96) | 11 |
| 0.4.0 | 82402 | 20.1 | 132 | None | 59.1/99.7/1206.4 | 182.8/187.5/217.6 | 5.0/7.9/15.5/56.0 | 38,325,477 | 50.9 (89) | 6 |
| 0.4.0 | 82403 | 14.3 | 132 | None | 57.1/97.9/1340.8 | 182.9/187.6/212.8 | 4.7/7.3/14.9/54.9 | 35,290,923 | 47.4 (90) | 6 |
| 824e6e39 | 82401 | 13.8 | 5 | None | 57.3/104.3/267.2 | 176.8/179.7/694.4 | 4.8/7.8/19.2/63.3 | 34,484,519 | 54.2 (92) | 11 |
| 824e6e39 | 82402 | 11.9 | 2 | None | 58.5/105.2/245.6 | 176.9/179.6/292.0 | 4.7/7.9/19.3/63.7 | 34,532,612 | 53.9 (92) | 14 |
| 824e6e39 | 82403 | 13.6 | **129** | **`accepts`, 1,585** | 60.8/146.3/763.2 | 177.7/180.9/512.0 | 4.8/8.3/19.3/62.5 | 38,089,001 | 56.1 (90) | 17 |

### 2. Against the first version (c3445d8), real processes

`larkspur bench lossy --world W --servers 120 --seconds 6 --settle 1 --seed S --json`. None missed `fast`, and no check failed. Floor 53.9 to 54.1 / 116.7 / 138.6.
824e6e39's withheld time includes the simulations that followed in the same round (61 to 81 s in all, against 19 s).

| Build | Seed | Latency | Last | Ack p50/p95 | Receipt p95 | Leaf/head or feeder/intake, process | The same, protocol thread | Purge state, bytes | Busy % | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|
| c3445d8 | 82411 | 57.5/121.3/144.5 | 144.5 | 93.2/169.8 | 552.0 | 3.8/31.5/76.7 | 3.5/31.2/48.5 | 1,533,120 | 57.8 | 3.48 |
| c3445d8 | 82412 | 57.3/120.7/143.3 | 143.4 | 92.6/169.1 | 529.6 | 3.4/30.3/77.8 | 3.2/30.0/48.9 | 1,564,176 | 54.6 | 1.91 |
| c3445d8 | 82413 | 57.2/120.7/143.8 | 144.0 | 92.3/169.9 | 515.2 | 3.9/31.8/77.9 | 3.6/31.5/49.7 | 1,537,088 | 60.1 | 7.55 |
| 824e6e39 | 82411 | 63.5/122.6/142.0 | 141.7 | 95.7/172.5 | 401.6 | 4.8/17.3/46.3 | 4.2/16.7/25.7 | 2,120,398 | 39.7 | 6.02 |
| 824e6e39 | 82412 | 64.6/122.4/141.5 | 141.7 | 97.5/173.1 | 407.2 | 4.6/16.6/44.9 | 4.1/16.1/24.9 | 2,100,681 | 34.9 | 6.81 |
| 824e6e39 | 82413 | 65.4/122.9/142.0 | 142.0 | 99.5/173.0 | 401.6 | 5.4/18.8/51.8 | 4.7/18.2/28.0 | 2,067,049 | 48.2 | 6.98 |

Do not compare "busy" here: in section 1, 824e6e39 reported 53 to 58% with about the same CPU for each role. The difference was not traced.

### Simulated, 824e6e39 only

`larkspur sim SCENARIO --world W --seconds 3 --settle 1 --threads 9 --seed S --json`, 4,000 servers, several simulations at once. None missed `fast`, and no check failed.
Floors: 54.3 / 114.8 to 115.2 / 138.6, and 45.4/113.8/129.8 in `burst`. CPU is what the simulator charges the protocol's thread.

| Scenario | Seed | Latency | Last | Ack p50/p95 | Receipt p95 | Wide-area bytes for each purge and city | Leaf/relay/feeder/intake | Purge state, bytes |
|---|---|---|---|---|---|---|---|---|
| `lossy` | 82411 | 68.4/120.8/141.2 | 143.6 | 93.2/152.4 | 432.0 | 270.6 | 1.6/4.5/12.9/24.9 | 1,199,792 |
| `lossy` | 82412 | 69.0/120.7/140.0 | 142.9 | 93.7/152.5 | 435.2 | 267.4 | 1.6/4.5/12.8/28.9 | 1,198,144 |
| `lossy` | 82413 | 68.7/120.7/140.9 | 147.1 | 94.5/152.7 | 436.8 | 261.4 | 1.6/4.5/12.5/27.9 | 1,223,136 |
| `stalls` | 82411 | 68.9/121.6/141.9 | 156.8 | 93.3/152.6 | 680.0 | 300.5 | 1.6/4.3/12.6/25.6 | 1,236,980 |
| `stalls` | 82412 | 69.3/121.5/140.6 | 157.6 | 94.2/154.1 | 680.0 | 286.0 | 1.6/4.2/12.4/29.2 | 1,236,700 |
| `stalls` | 82413 | 69.5/121.8/146.7 | 165.3 | 94.6/156.1 | 732.8 | 288.6 | 1.6/4.3/12.1/28.3 | 1,259,332 |
| `burst` | 82411 | 53.9/119.2/133.0 | 140.1 | 83.2/91.3 | 419.2 | 63.1 | 3.6/8.5/14.9/27.1 | 2,063,132 |
| `burst` | 82412 | 55.3/119.3/132.8 | 139.2 | 82.8/91.6 | 412.8 | 61.9 | 3.6/8.4/14.8/31.1 | 2,034,368 |
| `burst` | 82413 | 56.1/119.7/133.3 | 139.6 | 83.4/92.3 | 389.6 | 62.7 | 3.6/8.5/14.5/30.2 | 2,075,808 |

One run each of `larkspur sim ARGUMENTS --world W --seed S --json`. Bystanders' hit ratio was 1.0 in all.

| Arguments | Seed | Latency | Floor | Last | Miss `fast` | Ack p50/p95 | Receipts | Wide-area bytes | Leaf/relay/feeder/intake | Purge state, bytes | Failed checks |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `thin-cities.toml --servers 1000 --settle 1 --threads 5` | 82411 | 65.7/117.9/227.2 | 48.1/108.6/119.8 | 276.0 | **7** | 93.4/142.5 | 336.8/1187.2/1590.4 | 52.4 | 2.2/3.9/8.8/15.3 | 3,155,360 | `fast` |
| `cable-cut --servers 600 --settle 1 --threads 5` | 82412 | 67.5/127.2/159.2 | 54.3/115.2/138.6 | 158.8 | 0 | 95.7/152.6 | 371.2/1868.8/2316.8 | 245.0 | 2.1/3.5/11.7/24.0 | 7,615,448 | None |
| `crashes.toml --servers 64 --threads 3` | 82413 | 54.3/116.8/138.5 | 53.9/116.1/137.7 | 138.5 | 0 | 89.0/168.1 | **3712.0/8320.0/8908.8** | 5,080 | 1.1/-/7.4/9.5 | 349,704 | None |
| `two-down-two-restart.toml --servers 32 --threads 2` | 82413 | 49.0/125.8/140.1 | 48.4/125.5/139.5 | 140.1 | 0 | 219.2/225.6 | 355.2/9036.8/9267.2 | 7,184 | 1.1/-/6.6/7.9 | 333,032 | None |

This `crashes.toml` uses `kill`, a power cut. `benchmarks/receipts/crashes.toml` uses `crash`, which ends only the process (p95 1,040 in the journal), and was not run here.

### 3. Other goals, 824e6e39 only

For lack of time these ran on section 2's machine, with **no runs of 581744e5**.

`larkspur outage EVENT`, one run each, all four at once, counted from second 2 until the origin recovered. The other publisher had no errors. Withheld: 0.37 s in 99 s, with onboarding.

| Event | Offered | Served | Times | Readers' errors | Good replies p50/p99 | Recovery |
|---|---|---|---|---|---|---|
| `cut-off` | 6,336 | 5,000 | 1.27 | 61.1% | 152/679 | 4 s |
| `no-majority` | 6,321 | 5,000 | 1.26 | 60.5% | 154/668 | 3 s |
| `purge-all` | 6,296 | 5,000 | 1.26 | 25.4% | 1/328 | 2 s |
| `cut-off --origin queue` | 8,233 | 5,000 | **1.65** | 71.5% | 14,369/15,240 | 1 s |

`benchmarks/table/onboard.py BIN --servers 30 --seconds 10 --loss L --seed 82414`, 1,000 a second, one run each. All 10,000 got 200. Figures are p50/p95/p99/worst.

| Loss | In force on the last node | Replied | Purges saved meanwhile |
|---|---|---|---|
| 0 | 414/552/601/676 | 592/732/786/856 | 115/152/158/166 |
| 10 | 431/578/634/696 | 612/760/807/921 | 117/153/157/177 |

`benchmarks/cache-hits/run BIN agent --pages 100000 --runs 5 --seconds 1 --caches varnish+agent nginx+agent trafficserver+agent`, once, under 40,000 purges a second.
Medians of its five rounds. The modules were also built without link-time optimisation. Withheld: 3.97 s in 61 s.

| Cache | Hits/s alone | With the agent | Share of its own | µs for a hit, alone and with | Old version kept in races |
|---|---|---|---|---|---|
| Varnish | 94,020 | 73,325 | 75.8% (72 to 91) | 40.2, 52.3 | 0 of 20 |
| nginx | 125,014 | 100,239 | 81.7% (74 to 83) | 30.2, 37.4 | 0 of 20 |
| Traffic Server | 116,183 | 80,547 | 72.5% (68 to 76) | 33.8, 47.6 | 0 of 20 |

### Not measured

- `cargo bench -p larkspur-shm --bench full_size`: ended by my timeout after 314 s and 1,654 CPU seconds, having printed only its seed, 7536334727175680442. Withheld: 22.76 s.
- `wait=connected`: the journal says that the simulator's publishers wait only for `done`, so it needs a changed build.
- A whole majority's restart, and its power cut: `outage` has no such event. `two-down-two-restart.toml` is the nearest that ran.
