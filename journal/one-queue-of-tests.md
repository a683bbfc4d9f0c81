# One queue of tests

## The problem

`scripts/test` took 2,366 s on a clean clone, on 26 cores beside other work, so final commits were seldom fully tested. About 115 test binaries ran one after another,
each waiting for its slowest test, and each cache's tests ran in a few long lines. Meanwhile the load passed 200, and timed tests failed by chance. The goal was 15 minutes on 32 cores, which is 480 core-minutes.

## Where the time goes

Each test ran in a process of its own, on 23fc18e8, on a machine whose load was 100 to 400. CPU time is no constant there: one simulation took 8 s and later 14 s. So these are rough, and probably high.

| Work | Core-minutes |
|---|---|
| The simulator's 157 tests | 150 |
| Scripted protocol tests, and the models | 60 |
| Other Rust tests | 45 to 55 |
| Building the Rust tests | 73 |
| The caches' 657 tests | 52 |
| The outside checker's 12 lanes | About 5 each, by one that was measured |
| `install`'s three builds | About 59; the last was stopped and is estimated |
| Clippy | 16 |
| Status page, clients, random configs | About 30 |

That is about 550. **The plan's guess, that most of the time is waiting in line, was only half right:** without the lines, the suite is bound by CPU.

## The queue

| Option | Verdict |
|---|---|
| nextest for Rust, beside a pool for the rest | Two queues cannot share cores: one leaves them idle, or both overload them |
| nextest as the only queue, with the Python tests behind a test harness | Not built. Its weights are whole threads, nothing overlaps the build, and it neither pins cores nor records CPU time |
| **A small queue in Python, with nextest building, listing and running each Rust test** | Chosen. nextest costs 0.08 s a test, since it is given the build's metadata and never waits for Cargo's lock |

A job is one test, or one class whose tests share a cluster, in a network namespace of its own. Its weight is its CPU time over its wall time in an earlier run, and the longest start first.
A job that has no recorded time weighs one core. There are three kinds.

| Kind | Examples | Cores |
|---|---|---|
| Live, the default | Clusters, caches | Their weights add up to two thirds of the cores at most |
| Batch | Simulations, models, lint, side builds | The rest, under `nice` |
| Timed | `bench`, the benchmark of tiers, `http-cache` | One at a time on four reserved cores, or alone on a machine of under eight |

One test of `bench` failed `no-over-purge` under that load, and `http-cache` failed `cc-resp-must-revalidate-stale`. All 657 cache tests passed under it.

**Failed: `SCHED_IDLE` for batch jobs.** It would keep them wholly out of the live jobs' way. On a machine that others had filled, a check of 17 s had not ended after nine minutes.
An idle Cargo can also hold the lock that every other Cargo needs.

## Removing work

| Change | Gain |
|---|---|
| The Debian packages are built unoptimised | 1,244 s of CPU became 521 |
| The two installs from source unoptimised too | **Failed.** They took 752 s, but the demo's 31 nodes never became ready, in three runs on busy cores |
| No incremental compilation in a whole run | The workspace built in 47 core-minutes, with its dependencies ready and no line tables, against 73 with all three. The causes were not separated |
| The same, to speed up the simulator | **A wrong guess.** Its profile is full of small functions that were not inlined, but three tests ran no faster |
| mypy once for each folder | 15 runs and 36 s of CPU, in place of 122 runs |
| The 40 seeds of one simulated test run side by side | None in CPU. It took 490 s in a line, which alone set the suite's end |

Five tests shared two simulated runs, and each now repeats its run. That costs about four core-minutes. Merging them would hide which expected failure had ended.

## Seeds

`TEST_SEED` is a hash of the tree's files, committed or not. It leaves out Markdown, so that a last note draws no new cases. It seeds the proptests, the outside checker, the random configs, the throttle's rules, and Python's `random` and hashes.
The seeds that the journal names as failed now run as jobs of their own. The exception is 11576 of the lane `trust`, which would repeat all seven lanes, and whose bug has a test of the gate.
Filler data and the tests of racing threads still draw freely. A seed cannot repeat a race.

## The same tests

| Tests | Before | Listed by the queue |
|---|---|---|
| Rust, on one commit | 2,573 by `cargo test -- --list` | The same names, of which 25 are ignored |
| Caches, on 23fc18e8 | 657 by the old script's own arguments | The same names |

The old script named its files and classes one by one, so a new one could be forgotten. Now every `test_*.py` is found.

## Two failures on a slow host

One run lost two tests. In the first, a cache that was dead for 12 s never showed as down on the status page. In the second, an intake refused a purge, and the test did not print why. Neither repeated, so both causes are inferred.

| Suspect | Evidence | Change |
|---|---|---|
| The browser looked only after the cache was back | The test had taken a minute to get that far | Its faults last until it calls `larkspur heal` |
| A sync outlasted the 2 s in which a purge must be saved | Beside builds, a probe's syncs took up to 3.1 s, while its sleeps were at most 10 ms late | Clusters that do not test a disk keep their files in memory |
