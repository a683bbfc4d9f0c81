# The timings of 0.6.0 on one machine

**A leaf takes about half of 0.5.1's CPU up to 40,000 purges a second, and a feeder about 0.6.** The goal of a third at higher rates is missed.
The price is latency: p95 is 3 ms later in `lossy` and 13 in `burst`, and the median 9 to 12. Of the three versions, only this one carried 500,000 a second in every run on a sound machine.

Two builds ran in turn, the older first, on an otherwise idle AMD EPYC virtual machine of 32 cores. Both had thin link-time optimisation and 16 codegen units, so a release build was not timed.
The command was `benchmarks/main-job/run.py BINARY W --seed S`, which has 10% loss and the world `crowded-europe`, except in `large`. Each build ran its own harness.

Every run is listed, and each cell has the three. A dagger marks a run that lost over a tenth of its time to the hypervisor, which also distorts its CPU.
CPU is the protocol thread's, in percent of a core, with the link emulator. No check of safety failed, but the runs settled for only 2 s, which is too short to judge `never-lost`.

## 642d25a0 against 0.5.1 (23fc18e8)

The seeds were 64201 to 64203.

| Load; servers; floor's p95 | Build | p50 | p95 | p99.9 | Miss | Leaf | Relay | Feeder | Intake |
|---|---|---|---|---|---|---|---|---|---|
| `lossy`; 100; 118 | 0.5.1 | 54, 54, 55 | 122, 122, 123 | 134, 131, 131 | 0, 0, 0 | 8.0, 8.2, 8.5 | 11.5, 11.9, 12.4 | 21.2, 22.2, 22.7 | 22, 23, 25 |
| | New | 63, 64, 63 | 126, 126, 126 | 136, 136, 137 | 0, 0, 0 | 3.8, 4.2, 3.9 | 5.8, 6.5, 6.1 | 12.9, 15.0, 13.8 | 15, 16, 16 |
| `burst`; 100; 70 | 0.5.1 | 55, 54, 57 | 76, 76, 77 | 126, 126, 126 | 0, 0, 0 | 9.8, 10.2, 10.3 | 14.5, 15.1, 15.3 | 25.0, 26.1, 26.5 | 24, 26, 27 |
| | New | 67, 67, 66 | 89, 90, 90 | 130, 131, 131 | 0, 0, 0 | 4.3, 4.7, 4.7 | 6.7, 7.5, 7.3 | 14.8, 16.7, 16.4 | 16, 18, 18 |
| 100,000 a second; 50; 118 | 0.5.1 | 56, 56, 57† | 123, 123, 124 | 132, 132, 134 | 0, 0, 0 | 11.6, 12.8, 13.1 | 16.1, 17.8, 18.7 | 25.9, 28.2, 29.8 | 29, 31, 31 |
| | New | 66, 67, 91† | 126, 126, 169 | 135, 135, 297 | 0, 0, **46** | 4.3, 4.5, 5.5 | 6.6, 7.0, 7.9 | 13.9, 14.8, 12.3 | 17, 18, 15 |
| 500,000 a second; 50; 85 | 0.5.1 | 63, 68, 91 | 114, 118, 299 | 200, 200, 1,373 | **1,** 0, **50** | 28.3, 28.3, 25.7 | 37.2, 37.0, 32.4 | 46.8, 48.2, 44.4 | 35, 35, 38 |
| | New | 58, 58, 109† | 96, 97, 338 | 134, 135, 1,008 | 0, 0, **50** | 12.2, 13.7, 9.4 | 19.5, 21.7, 13.2 | 28.3, 30.1, 19.4 | 27, 29, 22 |
| `large`; 40; 103, 100, 67 | 0.5.1 | 65, 53, 51 | 141, 108, 79 | 10,086, 4,864, 10,086 | **8,** 0, 0 | 15.6, 15.6, 15.0 | 22.6, 22.5, 23.3 | 33.8, 32.1, 31.4 | 31, 30, 28 |
| | New | 66, 57, 54 | 131, 110, 88 | 3,558, 429, 3,194 | **2, 3,** 0 | 6.8, 6.6, 6.1 | 10.7, 11.8, 10.1 | 27.5, 23.9, 19.4 | 24, 22, 21 |

The new build's two daggers lost 53 and 41% of their time, and 0.5.1's lost 15%. `accepts` failed in both builds' third run at 500,000.
In `large`, one of 0.5.1's servers lost its lease in the first and third runs, and none of the new build's did. I did not trace the five misses there.

| The new build's share of 0.5.1's CPU, by the medians of the runs without a dagger | Leaf | Relay | Feeder | Goal |
|---|---|---|---|---|
| 3,000 purges a second | 0.48 | **0.51** | **0.62** | 0.5 |
| 40,000 | 0.46 | 0.48 | **0.63** | 0.5 |
| 100,000 | **0.36** | **0.40** | **0.53** | 0.33 |
| 500,000 | **0.46** | **0.56** | **0.62** | 0.33 |

At the highest rate a leaf takes 260 ns a purge, on a roofline of 11. An intake's whole process saves little or nothing: 38 to 43% against 40 to 45 in `lossy`, and 85 to 90 against 78 to 81 at 500,000.

| `short.toml` on 142 servers | Catch-up, s | Miss | p95 of the whole run | `accepts` |
|---|---|---|---|---|
| 0.5.1 | 19.2†, 12.0, 11.1 | 137, 132, 132 | 622, 224, 184 | Fails in all |
| New | **8.3, 9.9†, 7.4** | 0, 0, 0 | 98, 115, 99 | Holds |

[The goal of 6 s is missed](a-crowded-catch-up.md#a-second-attempt-at-6-s). 0.5.1's first run also failed `receipt-time`.

## d4f0d669 against the first version (c3445d8)

d4f0d669 differs in behaviour from 642d25a0 by one fix, for a download that is resumed. The seeds were 64211 to 64213, and the machine was sound throughout. The first version's feeders are its heads.

| Load | Build | p50 | p95 | p99.9 | Miss | Leaf | Relay | Feeder | Intake |
|---|---|---|---|---|---|---|---|---|---|
| `lossy` | First | 49, 49, 49 | 121, 121, 121 | 141, 129, 129 | 0, 0, 0 | 2.8, 2.5, 2.7 | 7.4, 7.1, 7.4 | 28.9, 28.1, 28.6 | 39, 38, 39 |
| | New | 63, 63, 64 | 126, 126, 126 | 137, 137, 137 | 0, 0, 0 | 4.2, 3.8, 4.1 | 6.5, 5.8, 6.3 | 14.9, 13.6, 14.1 | 16, 15, 16 |
| `burst` | First | 50, 50, 50 | 87, 86, 87 | 142, 138, 141 | 0, 0, 0 | 3.5, 3.2, 3.3 | 9.5, 8.8, 8.5 | 31.9, 30.5, 30.5 | 41, 40, 40 |
| | New | 66, 65, 64 | 90, 88, 88 | 131, 131, 130 | 0, 0, 0 | 4.6, 5.1, 4.7 | 7.2, 7.8, 7.3 | 15.9, 16.2, 16.1 | 17, 19, 17 |
| 100,000 a second | First | 52, 53, 52 | 121, 122, 121 | 139, 190, 151 | 0, 0, 0 | 5.4, 5.0, 5.2 | 8.6 in one run | 33.6, 32.3, 33.0 | 44, 43, 44 |
| | New | 65, 68, 68 | 126, 126, 125 | 135, 135, 135 | 0, 0, 0 | 4.7, 4.6, 4.5 | 7.1, 7.2, 6.9 | 14.9, 14.8, 14.8 | 18, 18, 17 |
| 500,000 a second | First | 61, 60, 59 | 954, 960, 947 | 1,098, 1,203, 1,101 | **50, 50, 50** | 14.5, 13.9, 13.8 | 19.8 and 20.3 in two | 54.0, 56.9, 55.5 | 53, 56, 55 |
| | New | 57, 58, 58 | 96, 97, 97 | 133, 133, 135 | 0, 0, 0 | 12.2, 12.6, 12.3 | 19.7, 20.0, 19.6 | 27.9, 27.7, 27.3 | 27, 27, 26 |

**The first version is quicker up to 100,000 a second,** by 13 to 16 ms at the median and 1 to 5 at p95. Up to 40,000 its leaves take about two thirds as much, and they check no signatures.
Its heads and intakes take twice as much or more. At 500,000 it failed `accepts` in every run. It has no `large` or `short.toml`.

## Beside NATS

`benchmarks/nats/one_machine.py` ran after each of d4f0d669's runs above, with the same seeds. It has 40 servers in five cities, at 3,000 purges a second and 10% loss between cities. Every purge arrived.

| | p50 | p95 | p99.9 |
|---|---|---|---|
| The floor | 72.5 | 126.0 | 141.5 |
| Larkspur | 77.9, 77.8, 77.9 | 132.8, 131.7, 131.5 | 145.4, 145.6, 145.5 |
| nats-server 2.9.10, with gateways and BBR | 224, 233, 228 | 603, 614, 632 | 1,155, 1,030, 1,178 |

Larkspur's p95 is 0.21 to 0.22 of NATS's, and its p99.9 0.12 to 0.14. Its p95 was 129 in 0.5.0.
The script had stopped working, because a part that began its next run early greeted the last run's part 0. b3ddb919 mends that.
