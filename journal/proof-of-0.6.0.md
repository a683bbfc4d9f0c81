# What 0.6.0 was checked with from outside

A model tester who wrote none of the product ran all this on one 32-core machine, beside other work, at load averages of mostly 100 to 500.
Behaviour was frozen at 642d25a0. Only [the fix that came of this](bugs/a-moved-download-never-ended.md), eff20eef, is later.
The modules and the earlier releases were built at opt-level 1.

No old page was served against a promise, and the feed missed no purge. No run below judges speed.

## The promises

[`tests/operations`](../tests/operations/README.md) is new. It records clients on 5 intakes and 10 servers, with all three real caches, through 15 storms
of faults and operators' procedures. These are the sums for seeds 101 to 103 at 642d25a0, with 394 faults and steps. None failed.

| Promise | Source | Cases |
|---|---|---|
| A reader gets the page that it asked for | The brief | 754,784 |
| `bounded-staleness`, and so `never-lost` and `saved`, with wildcards and CloudFront's API | Guarantees | 14,545 purges |
| `receipt`, also for `Completed` and for a change of origin beside a retired server | Guarantees | 14,068 |
| `no-going-back` | Guarantees | 74,714 |
| `no-over-purge`, of pages that wildcards and refused requests nearly match | Guarantees | 67,050 |
| `kept`, also through new keys and a pilot's end | Guarantees | 12,150 |
| A pilot serves as it did before, whatever befalls its agent | `pilot.md` | 187,808 |
| Each purge, or a flush, comes before the heartbeat that covers it | `feed.md` | 64,653 |
| A line has its purge's keys; its publisher; its order; a repeat comes too | `feed.md` | 66,452; 11,707; 51,713; 934 |
| `larkspur follow` is ready only if it has passed everything on | `feed.md` | 3,640 |
| IDs are unique; the history has each purge once under its own, and no refused one | `history.md` | 55,325; 105,267 and 4,572 |
| `revocation`, also of an open feed | Guarantees | 8,631 |
| A running server cannot be retired; a retired one is not listed | `servers.md` | 3; 10 |
| `accepts` and `not-hiding`, in calms, floods and changes of the intake key | Guarantees | 54 spans each |
| `catch-up`; the feed goes on | Guarantees | 45; 9 |

Unit tests doctor a record for each of the 25 checks. Real faults fail them too. At 50856c7e the upgrade showed
[the purges listed under other IDs](bugs/an-upgrade-listed-a-purge-under-another-id.md), and killing an intake of 0.5.1 showed the records that it loses.

Earlier runs, at 50856c7e and 2c1a9edd, had no old page either. Their other alarms, but for those below, were the harness's: it had to learn the manual's
steps for a wiped server, and that a sweep can come after the last reboot, or take effect when a pilot ends.

## Finds

| Find | Outcome |
|---|---|
| An intake on an empty disk could stay `recovering` | [Fixed](bugs/a-moved-download-never-ended.md) |
| Straight from 0.1.0, purges wait for `publisher approve --new` | The changelog has the step |
| A new disk under load can still [discard most of a capped log](bugs/a-new-disk-discarded-what-it-had-copied.md) | Open. It showed in 2 of 3 runs at 50856c7e, 0 of 1 at 642d25a0, and 1 of 4 at 23fc18e8. With far fewer purges during the copy, 0 of 4 |
| Once, all five intakes gave tokens 503 half a second after they were ready, at a load of 190 | Not traced. They took purges a moment later |
| In several floods of 40,000 URLs a second, acknowledgements took over 1 s. In three, most purges got 503, once for 10 s beyond the flood | Not traced. All datagrams share one relay, and repair triples their number. After a staged choke of 2 s, 50856c7e and 23fc18e8 both recovered in about 2 s |
| With 15 nodes on a share of one core, and 200,000 URLs a second offered, one storm had almost only 503s | Not traced. On a whole core the other publishers got none |

## Upgrades

Seeds 104 to 106 upgraded a network from 23fc18e8 to 642d25a0 under a flood, by the manual's steps, with all three caches. No check failed, on 114,536 reads.
nginx and the built-in edges with disks kept their copies. All 18,066 acknowledged requests were in the history under their own IDs, also for a publisher whose ID had been reused.
Varnish and Traffic Server restart with their modules, so their copies were not judged.

The repository's fixtures have logs, a history up to 0.3.0, tables of 0.2.0 to 0.4.0, and checkpoints of 0.2.0 and 0.4.0. None is a whole folder, and none is named for 0.5.0 or 0.5.1.
So each release was built, and ran a network under the load of `tests/promises`. That was stopped for 10 s, and 642d25a0 started on its folders. No fixture was added.

| Release | Logs whole, receipts done, tokens working | History | nginx's copies |
|---|---|---|---|
| 0.5.1, 0.5.0, 0.4.0 | Yes | Kept | Kept |
| 0.3.0 | Yes | Kept | Not run |
| 0.2.0 | Yes, in the second run. The first met the 503s above | Kept | Not run |
| 0.1.0 | Yes, after the approval | It had none | It had no module |

## Earlier bugs' scripts

The rigs got only documented steps: `approve --new`, `plain_operators`, `node retire`, and one new wording of `status`. At 642d25a0, 144 of 149 were right, and 146 of their controls.

| Script | Result | Why |
|---|---|---|
| Two reboots beside a dead intake | Shows | The product: [a stated limit](purges-after-reboots.md) |
| One old disk empties a restarted agent's cache | Shows, and so does its control | The script: it demands that bodies survive a sweep |
| A new intake never recovers after many repeats | No verdict. Its control is right | The machine was too slow for its set-up |
| Jitter makes a burst late | No verdict, nor for its control | It needs 12 idle cores |
| A server stays unconfirmed after heavy loss | Its set-up got no first receipt. A second run was right | Not traced |
| No purge reaches Varnish behind nginx | Right. Its control's set-up failed, and a second run was right | Not traced |

## On the final code

The model that led the release ran these at d4f0d669, which has the last fix.

Seed 201 of `tests/operations` passed all 25 checks, on 241,770 reads and 123 faults and steps. On a clean clone `scripts/demo` passed in 146 s,
and `scripts/test` then passed its 3,631 tests in 941 s.

### Random faults

`larkspur sim chaos`, seeds 32000000 to 32002999. No purge was lost, and no old page was served. The table counts the seeds in which a check failed.

| `no-over-purge` | `fast` | `accepts` | `receipt-time` | `in-force` | `not-hiding` | `catch-up` | `accepts-in-split` | `kept` |
|---|---|---|---|---|---|---|---|---|
| **2** | **302** | 19 | 8 | 5 | 5 | 4 | 3 | 1 |

`no-over-purge` is a check of safety. **Neither failure is fixed, and neither has a test.**

| Seed | What happened | Cause |
|---|---|---|
| 32001730 | One sweep dropped every copy. It also fails `kept`, `catch-up` and `not-hiding`. Its reduced scenario fails at 23fc18e8 too | Of three intakes, a wiped one heard the first before that died, and the second after a split. The second had rebooted, had only a bare majority, and swept as the manual says. By reading, the checker expects a wiped intake to recover only when it reaches both at once, and so allows no sweep |
| 32001489 | One copy was fetched again, though it was 33 s newer than its purge | Every link had 4 Mbit/s, the server was unconfirmed from 45 to 92 s, and two intakes were wiped meanwhile. Probably the purge was kept away while its intake restarted, which the manual allows. The reduction did not end in three minutes, so that is not shown |

The other failures were not traced. Before that, 500 seeds from 31000000 at 642d25a0 failed no check of safety, and 39 failed `fast`.

## Not run

- After eff20eef: the upgrades and the scripts. Twelve power cuts under a flood did run, and passed every check.
- The two scripts without a verdict, on an idle machine.
- A loaded upgrade from 0.5.0 with built-in edges' disks.
- In the new harness: `fast`, `in-force`, `receipt-time`, shields, serving stale, wrong clocks, the autoscaler, a pilot's metrics and the counts in a receipt.
- A real power cut. A killed process keeps its unsynced writes.
