# Earlier comparisons

These sections stood in [Performance](../docs/performance.md) until later runs replaced them. "Today" is the build of their time.

## Leases and receipts

`larkspur sim lossy --world W --seconds 3` gives receipts in 536 at p95, and 488 with `--tune progress_ms=20`. The goal of 450 is missed, since the reports that met it slowed starved machines.
Leases wake a leaf ten times a second. [The journal](leases-from-end-to-end.md) has that trade, and what an intake pays at 4,000 and 20,000 servers.

## Against 0.1.0

`larkspur bench lossy --world W --servers 160 --seconds 8 --settle 0`, real processes on one otherwise idle 32-core machine. The versions ran alternately, three times each, with
fresh seeds. No check failed. Latencies are over the floor, and a role's CPU is its whole process's, in percent of a core.

| Version | p50 | p95 | p99.9 | Datagrams/s for each server | CPU of a leaf / head / intake | Cores for all nodes |
|---|---|---|---|---|---|---|
| The first (c3445d8) | 3.1 to 4.0 | 4.3 to 5.4 | 3.6 to 6.0 | 1,389 to 1,500 | 3.0 / 27 / 73 | 18.6 to 19.3 |
| 0.1.0 | 3.9 to 4.1 | 5.2 to 5.5 | 4.5 to 5.3 | 1,177 to 1,203 | 3.0 / 24 / 70 | 17.7 to 18.0 |
| Today (bc66139) | 8.5 to 8.9 | 3.9 to 4.0 | 1.8 to 3.1 | 739 to 765 | 1.7 / 10 / 24 | 7.6 to 7.8 |

So the nodes take 43% of the processor time that they did, against a goal of a third. Up to a quarter of that gain is the link emulator's: [the journal](wake-ups.md) separates the two.
Optimising the release build as a whole program came later, and took 3 to 7% off heads and intakes in three more pairs of runs.

`benchmarks/intake/run.py BIN --seconds 3` gives an intake 4 cores, and saves on a majority of seven on loopback, with no edges. These are medians and ranges of five alternating runs on a quiet 32-core AMD EPYC.

| | 0.1.0 | Today |
|---|---|---|
| Thousands of one-purge requests/s, on 1,000 connections | 126 (121 to 142) | 103 (93 to 109) |
| The same on 8,000 | 108 (105 to 118) | 103 (87 to 110) |
| µs of CPU for each, on 1,000 | 31 (27 to 31) | 32 (29 to 37) |
| Millions of purges/s, in batches of 1,000 | 1.6 (1.4 to 2.2) | 3.0 (3.0 to 3.4) |
| The same in batches of 250 for 10 s, held back by the default limits | | 1.33 (1.32 to 1.38), on 1.7 cores |
| Other publishers' p50 / p99 with no flood, ms | 2.2 / 4.2 | 4.9 / 7.5 |
| The same from the start of one publisher's flood | 2.9 / 12 (11 to 15) | 5.9 / 22 (20 to 27) |
| Peak resident MiB under one-purge requests | 72 | 190 |

The first row and the last three miss the goal of no worse, though no other publisher was refused. [The journal](intake-roofline.md) has the causes and the roofline.

## Varnish and nginx

`benchmarks/cache-hits/run BIN agent --runs 3`, three times on a quiet machine (2c6378a): a million 1 KiB pages read at random, with 40,000
tag purges a second. The cache and its [agent](../docs/operators/agent.md) share 4 cores. Hits are the median of the three medians. Each share is against the
cache alone just before, as that median and the range of all nine runs.

| Cache | Hits a second | Share of its own | A purge overtakes a fetch, and the old version stays |
|---|---|---|---|
| Varnish alone, with no purges | 91,900 | | |
| Varnish with the agent | 79,800 | 84.5% (82 to 96) | 0 of 60 |
| Varnish with purges forwarded to xkey singly | 36,700 | 41% (37 to 46) | |
| The same in hundreds. It acknowledged only 11,000 to 17,000 a second | 89,900 | 98% (87 to 103) | 60 of 60 |
| nginx alone, with no purges | 108,900 | | |
| nginx with the agent | 102,600 | 91% (83 to 101) | 0 of 60 |

In eight later runs (dafe2f9) nginx kept 92% (87 to 96), which meets the goal of 90% within the noise. Varnish misses it: with
`--caches varnish+agent --runs 7 --seconds 4`, three times (9121061), it kept 86.3% (85.9 to 87.9), where 0.2.0 kept 88.5% (87.6 to 89.7). Varnish with the agent serves 1.8 to 2.2 times what it does with single
purges to xkey, and less than it does with batches. These rates are from before the gate was put in huge pages.
Since then Varnish has kept 91.7% (88 to 100), in a single `--runs 9 --seconds 3` on a shared machine (d8f3004a).
