# Waiting for dead servers

**Problem.** `done` waits out the lease of any server that falls silent, which takes 8.7 s. Among 20,000 servers one has always just died. The waits then also filled
an intake's connections, so that every wait was answered 202 at once.

Figures are simulated on the measured world at 10% loss, one run each with seed 21. The scenarios are in `benchmarks/receipts/`.

## A process that comes back

The new process names the last one's incarnation in its asks, and intakes take that as the last one's goodbye. The ask has the edge's own MAC, so a thief can end only its own wait.
The question is what counts as proof.

| Proof | Verdict |
|---|---|
| The same name, or the same address | No. A machine that is started elsewhere on a copy of its disk has both, while the first may serve on behind a split |
| The next boot | No, for the same reason. A real reboot seldom takes under 9 s anyway |
| **The lock that the last process held, on the same inode in the same boot** | Enough for the built-in edge, whose cache ends with its process |
| The same for an agent | No. Its Varnish serves on. If the gate's file was deleted, the new agent cannot even reach the one that Varnish has mapped |
| **The lock, and the same inode of the gate, whose confirmation it has ended** | Enough for an agent |

Without the last rule the model gives a false receipt in five steps. An unguarded cache's hold is not ended, since no gate bars that cache.

| `crashes.toml`, 100 servers, each back after 1 s | p50 | p95 | p99.9, ms |
|---|---|---|---|
| Before | 6,221 | 8,576 | 8,934 |
| After | 358 | 1,040 | 1,430 |

## `wait=connected`

Each intake tells the others what those of its leaseholders have applied that it has heard lately.

At first it also told how many they are, and a receipt called that many servers `applied`. But a server that changes its intake holds leases from two for a while, and so stood in for a silent one.
A model tester's record of real processes had 7 of 694 receipts with nothing pending while a cut-off edge served the old page. No sum can be exact without names, so the counts
again go by each server's own word. They are up to half a second behind `connected`, and err only towards `pending`.

| `deaths.toml`, 400 servers, one dies each second | p50 | p95 | p99.9, ms |
|---|---|---|---|
| `done` | 8,371 | 8,909 | 9,062 |
| `connected` | 374 | 514 | 693 |

The simulator's publishers wait only for `done`, so the second row is from a build in which that returned `connected`.

The goal was 450. I first took a server for out of touch after 240 ms, since stalls last up to 200. A test then dropped a live server that had stalled for only 100 ms: its silence is a round, the stall,
and its wait for the courier's mark. So the limit is 340 ms, and each death delays a quarter of a second's purges. With a death every second that is far more than 5% of them.
A courier knows sooner who has missed five polls, but cannot tell a death from a stall either. Its word would meet the goal by leaving out live servers, so I did not build it.

## Making `done` itself fast

Nothing tells a dead server from one that is cut off and serving. So `done` can be no faster than a cut-off server stops, and the only lever is the lease.

| `deaths-and-split.toml`, 100 servers | Receipts p50 / p95, ms | Bystanders' hits, worldwide, while Europe is cut off for 5 s |
|---|---|---|
| Leases of 7.13 s (**kept**) | 6,042 / 8,704 | 98% |
| Leases of 1.29 s, by a bound of 2 s for all 12,000 publishers | 1,792 / 1,914 | 69% |

Short leases send a whole region to the origins in any split of over a second, and `done` is still four times slower than `connected`. A publisher who wants that trade can already choose it.

| Rejected on paper | Why |
|---|---|
| A second lease of 300 ms from the courier, whose word then ends the wait | A split would cost nothing more. But a stolen courier could make receipts false, and a courier's stall would stop its squad |
| The same from a majority of the squad | It survives one thief. Half of all sites have three servers or fewer, and a site's power cut would still take 9 s |
| A supervisor that says goodbye after a crash | It saves only the restart, and nothing when a machine dies |

## Connections

Waits for `done` shared one pool with slowed requests, and `connected` would have joined them. They now have half of the connections to themselves, and the others a quarter.
One that finds no room waits for `connected` before its 202, so its client does not spin. This was not measured under load.
