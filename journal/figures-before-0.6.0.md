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
