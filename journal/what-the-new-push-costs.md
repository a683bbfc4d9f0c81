# What the new push costs

[A second comparison](#a-second-comparison) has the figures after [the tail was won back](winning-back-the-tail.md). The rest is the first.

The push's coding, its routes, the couriers and the gate were all replaced after 0.4.0. The world of 4,000 servers was not to get worse, and in these ways it has:

- **A purge reaches its last server later**, in the simulator, except in a burst. At p95 that is 7 ms in `lossy`, 9 to 16 in `stalls` and 48 to 69 in `sparse`.
  In one run of `sparse`, three servers missed `fast`. With 0.4.0 none did.
- **An intake takes about 40% more CPU**, and a feeder 21 to 27% more, on real processes. They wake about 60% and 30% more often.
- **In a burst the busiest node sends about 70% more.** Among 4,000 servers, a burst's bytes rise by 6%, and datagrams by 14% in all but `sparse`.

In return, an acknowledgement comes 12 to 20 ms sooner at p50, except in `sparse`. Bytes at the usual load fall by 30 to 37%, and most receipts come sooner.
The p95 of all arrivals moves by about a millisecond at most. These runs do not show which change causes what.

## Method

8a9fe682 (0.4.0) and 306153f9 ran in turn, the older first, three times each with no warm-up, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Under 1% of its time was stolen in each real run. `S` was 81501, 81502 and 81503 for both builds, and the tables list the runs in that order. `W` is the world that the targets are set for.

```sh
export CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
cargo build --release --locked -p larkspur
bin=target/release/larkspur
for scenario in lossy burst; do
  time $bin bench $scenario --world W --seed S --servers 120 --seconds 10 --settle 2 --json
done
for run in lossy:3 stalls:3 burst:3 sparse:8; do
  $bin sim ${run%:*} --world W --seed S --seconds ${run#*:} --settle 1 --threads 8 --json
done
```

Times are in ms, and CPU in percent of a core. Every purge was acknowledged and arrived everywhere, no node failed, and no check failed but that one of `fast`.
Runs this short do not judge `catch-up` or `never-lost`. Each build brings its own simulator and bench, so changes to those are in the figures too.

## Real processes, 120 servers

A role's CPU is the whole process, with its emulator and trace. The run's CPU includes the start and the checker.
`lossy` had about 30,000 purges and a floor of 116.7 at p95, and `burst` 400,000 and 116.1.

| | `lossy`, 0.4.0 | `lossy`, new | `burst`, 0.4.0 | `burst`, new |
|---|---|---|---|---|
| Latency p50 | 62.9, 63.0, 63.0 | 62.3, 62.6, 62.5 | 52.7, 52.7, 52.7 | 50.4, 50.5, 50.4 |
| Latency p95 | 121.4, 121.4, 121.6 | 121.2, 121.5, 121.5 | 118.5, 118.5, 118.5 | 118.4, 118.4, 118.4 |
| Latency p99.9 | 141.1, 140.9, 140.9 | 140.8, 141.0, 140.9 | 135.5, 135.3, 134.6 | 133.2, 134.5, 136.1 |
| Last server p95 | 141.2, 141.1, 141.1 | 141.2, 141.3, 141.2 | 132.0, 131.7, 131.7 | 131.4, 130.9, 130.7 |
| Last server p99.9 | 155, 148, 149 | 149, 150, 157 | 166, 301, 189 | 144, 145, 147 |
| Servers missing `fast` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Acknowledgement p50 | 109, 108, 109 | 94, 95, 94 | 99, 97, 98 | 85, 85, 85 |
| Acknowledgement p95 | 181, 181, 181 | 172, 172, 172 | 119, 117, 117 | 93, 93, 93 |
| Receipt p50 | 358, 355, 355 | 341, 342, 339 | 325, 333, 330 | 317, 313, 318 |
| Receipt p95 | 407, 413, 410 | 394, 398, 393 | 394, 424, 396 | 382, 386, 379 |
| An intake's CPU | 29.6, 29.0, 29.7 | **40.4, 42.8, 40.9** | 36.0, 37.6, 36.3 | **51.6, 48.9, 53.0** |
| A feeder's CPU | 11.4, 11.4, 11.7 | **13.6, 14.4, 13.8** | 13.0, 13.7, 13.4 | **17.0, 16.2, 17.7** |
| A leaf's CPU | 3.7, 3.6, 3.7 | 3.5, 3.7, 3.6 | 4.5, 4.6, 4.5 | 4.8, 4.4, 4.9 |
| The run's seconds of CPU | 185, 180, 187 | **197, 208, 200** | 204, 215, 212 | **241, 228, 248** |
| An intake's wake-ups a second | 1,709, 1,723, 1,723 | **2,825, 2,854, 2,825** | 1,846, 1,857, 1,887 | **2,886, 2,990, 2,857** |
| A feeder's | 1,169, 1,176, 1,172 | **1,552, 1,536, 1,544** | 1,198, 1,205, 1,211 | **1,541, 1,595, 1,540** |
| A leaf's | 383, 386, 386 | 347, 344, 347 | 429, 431, 432 | 382, 383, 380 |
| Datagrams a second for each server | 1,104, 1,093, 1,097 | 1,110, 1,102, 1,105 | 1,595, 1,617, 1,613 | 1,619, 1,647, 1,638 |
| Bytes for each purge and server | 144, 144, 144 | 91, 91, 91 | 28.1, 28.0, 28.2 | 25.8, 26.1, 25.9 |
| Busiest sender, Mbit/s | 19, 19, 19 | 13, 14, 15 | 51, 51, 51 | **86, 89, 83** |
| Machine busy, % | 22, 22, 23 | 33, 36, 33 | 33, 34, 30 | 50, 46, 52 |

The machine's busy share rose by half, far more than the CPU of the roles or of the run. That is not explained.

An earlier set of the same runs, at e5f17f05 with seeds 73401 to 73403, agrees on CPU. Both scenarios together took 554, 538 and 547 s against 478, 484 and 461.
In its bursts an intake took 51% of a core against 35 to 38, and sent 9,200 to 9,600 datagrams a second against 6,700 to 6,800. A leaf got 42 to 46 frames a second by repair, against 7.
That set's latencies were lost to a mistake in the script that printed them.

## Simulated, 4,000 servers

CPU is what the simulator charges the protocol's thread. The simulator of 0.4.0 reports neither wake-ups nor wide-area bytes, so those have no baseline.
`lossy` and `stalls` had about 9,000 purges, and a floor of 115 at p95.

| | `lossy`, 0.4.0 | `lossy`, new | `stalls`, 0.4.0 | `stalls`, new |
|---|---|---|---|---|
| Latency p50 | 66.8, 66.9, 66.6 | 68.0, 67.3, 67.8 | 67.3, 67.7, 67.1 | 68.8, 68.2, 68.6 |
| Latency p95 | 120.0, 120.1, 120.0 | 120.3, 120.5, 120.5 | 120.9, 121.5, 120.8 | 121.5, 121.8, 121.5 |
| Latency p99.9 | 140.1, 140.0, 140.0 | **142.1, 142.0, 141.8** | 140.5, 143.5, 140.6 | **146.0, 147.1, 145.6** |
| Last server p95 | 144, 144, 144 | **152, 151, 151** | 155, 166, 156 | **171, 175, 172** |
| Last server p99.9 | 175, 199, 169 | **334, 246, 218** | 242, 236, 226 | 242, 231, 247 |
| Worst server's p95 | 140.6, 140.4, 140.4 | 142.2, 142.2, 142.0 | 140.6, 140.6, 140.5 | 142.3, 143.8, 143.6 |
| Worst server's p99.9 | 152, 196, 163 | **334**, 181, 182 | 180, 220, 202 | 235, 223, 235 |
| Servers missing `fast` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Acknowledgement p50 | 112, 112, 112 | 93, 93, 94 | 113, 112, 113 | 94, 93, 95 |
| Acknowledgement p95 | 171, 167, 168 | 153, 153, 153 | 170, 168, 169 | 156, 154, 153 |
| Receipt p50 | 395, 397, 410 | 371, 365, 390 | 760, 798, 811 | 611, 598, 565 |
| Receipt p95 | 557, 451, 805 | 437, 426, 530 | 934, 909, 915 | 722, 768, 757 |
| An intake's CPU | 25.7, 26.9, 22.8 | **37.1, 39.9, 34.1** | 25.9, 27.1, 23.1 | **36.8, 39.3, 34.2** |
| A feeder's CPU | 13.2, 12.4, 12.2 | 13.8, 12.9, 13.0 | 12.6, 11.9, 11.8 | 13.2, 12.2, 12.6 |
| A relay's CPU | 4.8, 4.6, 4.6 | 4.7, 4.5, 4.5 | 4.6, 4.4, 4.4 | 4.4, 4.3, 4.3 |
| A leaf's CPU | 2.2, 2.2, 2.2 | 1.6, 1.6, 1.6 | 2.0, 2.1, 2.0 | 1.5, 1.5, 1.6 |
| Datagrams a second for each server | 466, 465, 460 | **536, 532, 533** | 458, 454, 452 | **520, 516, 520** |
| Bytes for each purge and server | 111, 111, 111 | 77, 77, 78 | 108, 109, 109 | 77, 77, 78 |
| Busiest sender, Mbit/s | 40, 38, 38 | 24, 25, 27 | 42, 39, 39 | 27, 30, 30 |
| Wide-area bytes for each purge and city | | 260, 261, 265 | | 294, 298, 302 |
| An intake's wake-ups a second | | 4,081, 3,886, 3,966 | | 3,972, 3,754, 3,943 |
| A feeder's | | 1,658, 1,675, 1,683 | | 1,564, 1,563, 1,605 |
| A leaf's | | 263, 260, 261 | | 248, 245, 247 |

`burst` had about 119,000 purges and a floor of 113.8 at p95. `sparse` had 167, 143 and 125 purges, and a floor of 115.

| | `burst`, 0.4.0 | `burst`, new | `sparse`, 0.4.0 | `sparse`, new |
|---|---|---|---|---|
| Latency p50 | 55.9, 54.6, 55.5 | 53.6, 53.5, 53.5 | 65.5, 64.4, 62.9 | 66.7, 64.9, 63.3 |
| Latency p95 | 118.4, 118.4, 118.4 | 118.2, 118.9, 119.0 | 120.8, 120.6, 119.3 | 121.6, 121.7, 120.3 |
| Latency p99.9 | 134.3, 134.8, 134.6 | 133.3, 132.9, 133.0 | 148.0, 148.1, 146.6 | **164.5, 162.2, 154.3** |
| Last server p95 | 145, 145, 144 | 141, 140, 140 | 173, 192, 194 | **242, 245, 242** |
| Last server p99.9 | 174, 177, 210 | 162, 162, 160 | 258, 301, 236 | 292, 302, 354 |
| Worst server's p95 | 132.6, 132.5, 132.7 | 131.4, 131.4, 131.3 | 141.8, 142.5, 145.9 | **162.2**, 146.9, 147.2 |
| Worst server's p99.9 | 171, 159, 152 | 152, 148, 148 | 258, 301, 236 | 292, 302, 354 |
| Servers missing `fast` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | **3**, 0, 0 |
| Acknowledgement p50 | 103, 102, 102 | 83, 83, 83 | 102, 103, 101 | 99, 101, 99 |
| Acknowledgement p95 | 117, 115, 116 | 92, 91, 91 | 165, 163, 166 | 154, 154, 157 |
| Receipt p50 | 371, 394, 373 | 349, 347, 348 | 576, 558, 555 | **608, 582, 592** |
| Receipt p95 | 541, 499, 770 | 718, 422, 515 | 693, 675, 794 | 810, 765, 765 |
| An intake's CPU | 27.4, 28.7, 24.4 | **39.7, 42.2, 36.7** | 12.9, 13.1, 11.3 | 14.3, 14.7, 13.1 |
| A feeder's CPU | 14.9, 14.0, 13.8 | 15.9, 14.8, 15.1 | 5.5, 5.1, 5.0 | 5.3, 4.8, 4.9 |
| A relay's CPU | 9.5, 9.2, 9.4 | 8.6, 8.4, 8.5 | 1.5, 1.4, 1.4 | 1.4, 1.3, 1.3 |
| A leaf's CPU | 5.1, 5.1, 5.2 | 3.5, 3.4, 3.5 | 0.8, 0.7, 0.7 | 0.6, 0.6, 0.6 |
| Datagrams a second for each server | 992, 987, 999 | **1,133, 1,122, 1,138** | 138, 130, 128 | 145, 137, 136 |
| Bytes for each purge and server | 23.1, 23.1, 23.0 | **24.7, 24.6, 24.5** | 982, 1,089, 1,213 | 963, 1,084, 1,234 |
| Busiest sender, Mbit/s | 63, 63, 64 | **103, 113, 111** | 21, 22, 21 | 14, 14, 15 |
| Wide-area bytes for each purge and city | | 59, 59, 59 | | 12,146, 14,267, 16,908 |
| An intake's wake-ups a second | | 4,443, 4,138, 4,354 | | 1,327, 1,200, 1,344 |
| A feeder's | | 1,806, 1,810, 1,833 | | 688, 677, 680 |
| A leaf's | | 553, 547, 552 | | 105, 102, 102 |

`sparse` ran for 8 of its 120 s, so a server's own p95 rests on its slowest eight purges or so. Whether a whole run misses `fast` was not measured. The later last server shows on all three seeds.

## A second comparison

8a9fe682 and 29c6c900 ran in turn on the same kind of machine, with seeds 91701 to 91703. They were built without link-time optimisation, so CPU is higher than above for both.
The real runs had `--seconds 8` for `lossy` and 5 for `burst`, with `--settle 1`. The simulated ones had `--settle 0`, and 2 s of `burst`. No server missed `fast`, and no check failed.
The newer build also has other features in its intakes.

| Real, 120 servers | `lossy`, 0.4.0 | `lossy`, new | `burst`, 0.4.0 | `burst`, new |
|---|---|---|---|---|
| Latency p95 | 121.6, 121.5, 121.6 | **122.4, 122.9, 122.4** | 118.6, 118.6, 118.6 | **119.4, 119.5, 119.2** |
| Last server p95 | 141.3, 141.2, 141.3 | 141.5, 141.5, 141.6 | 131.7, 131.8, 131.7 | 132.4, 131.9, 131.6 |
| Last server p99.9 | 151, 157, 160 | 148, 147, 148 | 146, 206, 187 | 161, 151, 150 |
| Acknowledgement p50 | 110, 109, 109 | 98, 96, 96 | 98, 100, 96 | 85, 85, 86 |
| Acknowledgement p95 | 181, 183, 181 | 172, 172, 172 | 120, 120, 117 | 94, 96, 96 |
| An intake's CPU | 34.1, 33.1, 31.9 | **43.6, 44.7, 43.9** | 40.2, 40.5, 39.6 | **52.8, 51.7, 51.9** |
| Its protocol thread's | 19.8, 19.7, 19.2 | **24.3, 25.2, 24.6** | 20.9, 21.1, 21.1 | **26.7, 25.8, 26.3** |
| A feeder's CPU | 13.2, 13.1, 12.7 | **16.3, 16.2, 16.2** | 14.6, 14.9, 14.8 | **18.3, 18.0, 18.2** |
| A leaf's CPU | 4.5, 4.3, 4.2 | 4.6, 4.6, 4.5 | 5.2, 5.3, 5.2 | 5.5, 5.5, 5.4 |
| An intake's wake-ups a second | 1,710, 1,716, 1,713 | 1,562, 1,623, 1,596 | 1,855, 1,823, 1,869 | 1,774, 1,721, 1,791 |
| A feeder's | 1,158, 1,169, 1,174 | **1,490, 1,466, 1,503** | 1,189, 1,183, 1,226 | **1,469, 1,460, 1,520** |
| Busiest sender, Mbit/s | 19, 19, 19 | 14, 13, 13 | 51, 51, 51 | **70, 78, 82** |

| Simulated, 4,000 servers | 0.4.0 | New |
|---|---|---|
| Last server p95, `lossy` | 143.9, 143.8, 143.8 | 142.9, 144.1, 142.9 |
| `stalls` | 161.9, 159.2, 163.9 | **168.0**, 159.0, **166.3** |
| `sparse` | 181, 189, 189 | 177, 166, 164 |
| `burst` | 144.2, 143.8, 144.4 | 139.2, 139.2, 139.8 |
| Worst server's p95, `sparse` | 145.3, 142.9, 146.3 | 140.6, 140.6, 140.7 |
| Latency p50, `lossy` | 66.3, 66.3, 65.9 | **69.1, 68.6, 69.0** |
| Latency p95, `lossy` | 119.9, 120.1, 120.1 | **120.7, 120.8, 120.9** |
| Acknowledgement p50 / p95, `lossy`, median run | 111 / 170 | 94 / 153 |
| CPU of an intake, a feeder, a relay and a leaf, `lossy`, median run | 28.4, 12.5, 4.6, 2.2 | 29.9, 12.6, 4.5, 1.6 |
| The same in `sparse` | 14.0, 5.2, 1.5, 0.7 | **17.5, 6.4**, 1.6, 0.8 |
| Wide-area bytes for each purge and city, `lossy`; `burst` | | 264, 265, 264; 61, 61, 60 |
| Busiest sender in `burst`, Mbit/s | 66, 65, 64 | **90, 106, 103** |

**The simulator's charges flatter the new build.** Put the real counts of wake-ups, datagrams and bytes from the first `lossy` into its formula, and they give less than the protocol's threads took:

| Measured over charged | Intake | Feeder | Leaf |
|---|---|---|---|
| 0.4.0 | 1.31 | 1.49 | 1.80 |
| New | 1.63 | 1.56 | 2.04 |

The emulator and the build's settings are in both rows, so the charges were not fitted again from these runs. The code's arithmetic is about 1% of a profile, and does not explain the difference between the rows.
That profile was flat, with no function of ours over 2%.
