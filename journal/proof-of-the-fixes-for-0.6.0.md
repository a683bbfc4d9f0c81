# What the fixes for 0.6.0 were checked with

All ran on one 32-core machine, with the optimised test profile. Model testers who wrote none of the fixes tried them at 03211ba5.

## Random faults

`larkspur sim chaos`, seeds 21000000 to 21000999, at 4b0c4d62: no check of safety failed. The simulator has no witnesses and no copies of the table, so it covers neither.

| `fast` | `accepts` | `accepts-in-split` | `in-force` | `receipt-time` | `refuses` | `not-hiding` |
|---|---|---|---|---|---|---|
| 92 | 5 | 4 | 3 | 2 | 1 | 1 |

## Earlier bugs' scripts

Of 140 scripts at 4b0c4d62, 139 were right. Their rigs were given the upgrade steps: the first file's approval, `plain_operators`, and one new wording of `status`.
Their controls and the two timed scripts did not run. The one that shows demands that bodies survive a sweep, which they no longer do.
`a_server_that_starts_ahead_of_a_majority_with_an_old_disk_empties_its_cache_once` has that case.

## A record under faults

A tester's own checker recorded clients while intakes and servers were killed, wiped, paused and cut off, at fd7baff5. Its 22 checks passed, on 12,442 reads,
and each caught a doctored record. It does not judge `fast`, `in-force`, `receipt-time`, real caches or shields.

## What the testers and the first whole runs found

| Find | Outcome |
|---|---|
| The fix for senders who hang up made nginx hang on an HTTP/2 purge with a body | Fixed |
| The check for unexpanded variables refused Mastodon's and Scene7's URLs, and missed two more mistakes | Fixed |
| Pipelined purges are lost if their sender hangs up | Open. No 200 is read |
| A history record was lost between two wipes, though `status` had exited 0 | Fixed, but for a second's window |
| A rival's revoked token worked for 0.7 s after the give-up | Fixed |
| A plain approval of a restored first file passed for a new network's | Fixed. The review of changed tests found it |
| An intake's HTTP threads deadlocked. An eviction woke a connection under the lock that dropping it takes | Fixed. A test hung, and `gdb` showed it. The runner now fails a test that hangs |
| A restarted intake listed long-silent servers for up to 0.25 s, so its count of missing servers fell to zero | Fixed. It failed both whole runs and passed alone, and sampling `status` every 30 ms showed it |

## The suite's time

| Commit | Time | Failed | Beside it |
|---|---|---|---|
| dafa7314 | 1,533 s | 14 of 3,399 | Two builds |
| 9e75fc46 | 1,458 s | 3 of 3,417 | Half of the seeds above, and the scripts |
| fd7baff5, with the former build in place | 998 s | 0 of 3,417 | Two lanes and the record, during the build |

The first took 553 core-minutes, so 15 minutes needs a quarter less work, and no better queue can give that. The largest parts are the simulator's tests (136), the caches (94), the build (91) and the installs (59).

In the second, the outside checker saw three needless revalidations in 186,328 reads, with seed 2313081878. The load was near 500, and applying a fault took 7 s and more.
Those two lanes had none with that seed at a load of about 50. Tests with deadlines now get half of the cores' weight, not two thirds, and the rest run at the lowest priority.

A later run of all seven lanes with that seed, at load averages of 300 to 780, had 37 needless fetches in 143,328 reads: 35 in `segments` and 2 in `trust`. No other check of safety failed. They were not traced.
