# Attempts on the promises of time that were not kept

**All open. Found by** `chaos` and the project's own reviews. All runs are simulated, and single unless seeds are given.

## A transit city on 6 Mbit/s

The worst server's p95 in `thin-city` on 160 servers, in ms. Five servers missed in every run.

| Variant | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| As it is | 1,325 | 1,030 | 286 |
| Twice the window for pulls after an overflow | 906 | 600 | 369 |
| Twice the allowance for a queue before a pull is repeated | 1,014 | 715 | 250 |
| No probes after an overflow | 1,306 | 947 | 275 |
| Sums fill 70% of the link, not 82% | 557 | 1,050 | 286 |
| The last three | 310 | 605 | 349 |

`known_issue_a_transit_city_…` shows it. `a_transit_city_whose_link_shrinks_keeps_its_leases_…` bounds the harm to that city in most seeds, but does not bound the delay.

## A sudden delay in a busy stream

The direct push was allowed 4,000 frames a second in place of 100. Of three `chaos` seeds that miss as a delay begins, 9300048 then passed, 9300025 did not, and in 9300155 five servers missed in place of one.
In `lossy` the bytes between cities rose from 655 to 1,492 for each purge and city, which thin links have no room for. The test is `known_issue_a_busy_stream_pays_…`.

## The poorest sites at 500,000 purges a second

Admission went by the worst city in place of the median. Reads without a lease fell from 140 to 41, but six servers still missed `fast`. `accepts`, which had passed, failed in three cases of four.
One stolen head would also set everyone's rate. A floor below 50,000 a second was not tried. The test is `known_issue_the_poorest_sites_…`.

## Catch-up floods a policer

A download heeds loss only beside a queue. Once a link of 1 Gbit/s was policed to 20 Mbit/s, it went on offering 50 times what passed.

| Variant | Offered, over what passed | What broke |
|---|---|---|
| Loss of over a third always cuts the window | 2.1 | `a_blob_arrives_although_most_is_lost` |
| Loss of over half cuts a window of over 64 pieces | 2.6 | With 48 pieces, `it_takes_seconds_although_four_datagrams_in_five_are_lost` |

The size of the loss does not tell a policer from a lossy path. A mend would have to see whether the loss falls with the rate. The test is `known_issue_a_download_floods_a_policer`.

## Random faults

Of about 800 seeds from 9300000, none failed a safety check. `fast` missed in 58, `accepts` in 8, `receipt-time` in 4, `not-hiding` in 2, and `kept` and `accepts-in-split` in one each.
The misses of `fast` were not traced. The commonest events just before them were the end of a split (12), a cap on a link (9), the end of a pause (7) and a new delay (5).

Eight of the other 16 were cut down with `--reduce`. The causes are my reading of the faults that remained, and are not proven.

| Seed, less 9300000 | Check | It needs | Attempt | Expected failure |
|---|---|---|---|---|
| 12 | `accepts` | An MTU that falls to 576 between the only two intakes | A whole round of probes every 125 ms mended both seeds of eight that missed. It added a tenth to the bytes between cities in `lossy`. Its effect on thin links was not measured, so it was not kept | `a_shrinking_mtu_…` |
| 363 | `accepts` | Two voters, with 90% loss and then 30% | A first window four times as large, even behind a queue: 1,565 late purges against 1,487 | `a_lossy_pair_of_intakes_…` |
| 581 | `accepts` | A second disk is lost as a split ends | The same window: three seeds of eight missed, against four | `a_disk_lost_as_a_split_ends_…` |
| 379 | `accepts` | Every link at 1 Mbit/s for 26 s | None | None of its own |
| 295 | `not-hiding` | One intake of three is down, and another is 268 ms further away. Their confirmations are 0.7 s old, and the lowest bound is 2 s | None | `a_slow_majority_…` |
| 385 | `receipt-time` | Hosts move around a one-way split, under a bound of 2 s | None | `a_change_in_a_split_…` |
| 89 | `receipt-time` | Slow clocks at the intakes | None | `a_slow_intake_clock_…` |
| 135 | `kept` | Intakes reboot beside a server whose clock has stopped | None | `a_sweep_on_a_stopped_clock_…` |

Under three other seeds of eight, the faults of 581 also failed `no-over-purge`. They wipe two disks, which is known to empty caches, but those runs were not traced.
