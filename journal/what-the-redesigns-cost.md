# What the redesigns since 0.4.0 cost in speed

Latency, bytes and CPU are as before. Receipts are a little slower at p95: by 5 to 8 ms at normal load, and by 50 to 90 ms in two of three bursts.
Three runs cannot settle the burst's figure, and the cause was not looked for. The header that each hit gained costs less than these runs can show.

## Method

8a9fe682 (0.4.0) and 592fa4fa ran in turn, the older first, three times each with no warm-up, on a virtual machine with 32 AMD EPYC cores that ran
nothing else. Every run is below, in order. `W` is the world that the targets are set for, not the built-in one.

```sh
export CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
cargo build --release --locked -p larkspur && modules/build varnish && modules/build nginx
bin=target/release/larkspur
for scenario in lossy burst; do
  time $bin bench $scenario --world W --servers 120 --seconds 10 --settle 2 --seed 58213 --json
done
benchmarks/cache-hits/run $bin --runs 1 --batches 0 --seconds 3 --pages 2000
benchmarks/cache-hits/run $bin agent --runs 1 --seconds 3 --pages 10000 --caches varnish+agent nginx+agent
```

**The third run of 0.4.0 is no fair baseline.** The hypervisor took 22% and 39% of the machine's time, and both reports said that the machine was the
limit. Compare with its first two. The third burst of 592fa4fa lost 6%.

Times are in ms. A role's CPU is the whole process, with its emulator and trace, in percent of a core. The run's CPU includes the start and the checker.
Every purge was acknowledged and arrived everywhere, and no node failed. These runs do not judge `catch-up`, `never-lost` or `saved`.

## `lossy`

There were 29,875 purges. The floor's p50, p95 and p99.9 are 53.85, 116.7 and 138.6.

| | 0.4.0 | 592fa4fa |
|---|---|---|
| Latency p50 | 63.1, 63.2, 65.1 | 63.1, 63.0, 62.9 |
| Latency p95 | 121.8, 121.6, 124.1 | 121.6, 121.6, 121.6 |
| Latency p99.9 | 141.5, 141.1, 146.4 | 141.0, 141.3, 141.2 |
| Servers missing `fast` | 0, 0, 0 | 0, 0, 0 |
| Failed checks | 0, 0, 0 | 0, 0, 0 |
| Acknowledgement p50 | 109.6, 109.6, 117.3 | 108.5, 109.1, 109.3 |
| Acknowledgement p95 | 180.7, 181.3, 188.8 | 181.5, 181.0, 180.7 |
| Receipt p50 | 358, 355, 359 | 356, 357, 355 |
| Receipt p95 | 413, 413, 506 | 418, 421, 419 |
| Receipt p99.9 | 614, 427, 1,066 | 453, 587, 453 |
| An intake's CPU | 35.2, 33.2, 36.9 | 32.4, 32.7, 30.9 |
| A feeder's CPU | 14.0, 13.2, 14.3 | 13.0, 13.2, 12.5 |
| A leaf's CPU | 4.7, 4.3, 5.0 | 4.2, 4.2, 4.1 |
| The run's seconds of CPU | 233, 212, 236 | 207, 208, 204 |
| Bytes for each purge and server | 142.8, 144.1, 131.6 | 143.2, 143.1, 143.2 |
| Datagrams a second for each server | 1,085, 1,095, 971 | 1,084, 1,092, 1,092 |
| Machine busy, % | 59, 57, 65 | 57, 57, 53 |
| Time stolen, % | 0.2, 0.5, 22.4 | 0.0, 0.1, 0.0 |

At this size both builds miss two of the scenario's goals in every run: p95 within 3 ms of the floor, and 250 datagrams a second.

## `burst`

There were 403,491 purges. The floor's p50, p95 and p99.9 are 45.35, 116.1 and 128.6.

| | 0.4.0 | 592fa4fa |
|---|---|---|
| Latency p50 | 52.8, 52.9, 63.4 | 52.8, 52.8, 53.4 |
| Latency p95 | 118.7, 118.6, 130.1 | 118.6, 118.6, 118.9 |
| Latency p99.9 | 135.6, 135.2, 180.3 | 135.1, 134.8, 136.5 |
| Servers missing `fast` | 0, 0, 7 | 0, 0, 0 |
| Failed checks | 0, 0, 1 (`fast`) | 0, 0, 0 |
| Acknowledgement p50 | 98.7, 99.0, 134.5 | 99.3, 99.3, 100.3 |
| Acknowledgement p95 | 118.3, 119.7, 181.9 | 118.4, 118.5, 120.2 |
| Receipt p50 | 336, 338, 367 | 337, 338, 335 |
| Receipt p95 | 419, 401, 518 | 493, 470, 406 |
| Receipt p99.9 | 922, 523, 763 | 870, 918, 534 |
| An intake's CPU | 41.8, 40.6, 38.4 | 40.5, 40.4, 41.9 |
| A feeder's CPU | 15.6, 15.1, 13.8 | 15.0, 14.9, 15.4 |
| A leaf's CPU | 5.6, 5.3, 5.8 | 5.2, 5.2, 5.5 |
| The run's seconds of CPU | 250, 239, 245 | 237, 231, 243 |
| Bytes for each purge and server | 28.0, 28.0, 26.2 | 27.9, 27.9, 27.8 |
| Datagrams a second for each server | 1,616, 1,625, 1,402 | 1,616, 1,626, 1,588 |
| Machine busy, % | 63, 62, 74 | 62, 62, 63 |
| Time stolen, % | 0.1, 0.1, 39.3 | 0.1, 0.1, 6.3 |

Apart from the disturbed run, both builds miss the same three goals: 24 bytes, any server's p95 within 8 ms of its own floor (36 to 37 before, 37 to 38
now), and its p99.9 within 26 ms (28 to 29 before, 27 to 33 now).

## Thousands of hits a second

Each cache has four cores and pages of 1 KiB. Those with an agent also take 40,000 purges a second. No read failed.

| | 0.4.0 | 592fa4fa |
|---|---|---|
| Built-in edge | 179, 187, 160 | 205, 200, 198 |
| Varnish with xkey, timed beside it | 97, 98, 76 | 109, 101, 104 |
| Varnish with the agent | 82, 80, 79 | 73, 85, 85 |
| Varnish alone | 108, 108, 102 | 111, 109, 103 |
| nginx with the agent | 119, 120, 108 | 126, 121, 121 |
| nginx alone | 147, 148, 119 | 154, 166, 149 |

The rows without Larkspur run the same programs in both columns, and differ by up to 13% between undisturbed runs. So the edge's rise is no proven gain,
and a cost of a few percent would not show. `benchmarks/cache-hits/run BIN instructions` could show one in the modules, and was not run.
