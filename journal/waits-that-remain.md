# Late receipts and long waits, traced

None of these is fixed. No safety check failed in any of them.

## Late receipts in `origins-in-chaos.toml`

`--reduce` cut each seed down to the faults that it needs. All have a bound of 2 s, and none needs a bad clock. The causes are inferred from those faults.

| Seed | Receipt | What it needs |
|---|---|---|
| 358 | 2.043 s | An old disk, and a split during the wait that leaves Tokyo only Sao Paulo's clock |
| 489 | 2.222 s | A split, and an intake's restart during the wait |
| 573 | 2.034 s | A split and a delay of 124 ms, which leave Johannesburg only San Jose's clock |
| 361 | 6.117 s | A one-way split 98 ms after the bound was lowered. The promise allows 10 s while a bound changes |
| 363 | In time | |

A wait of 1.58 s must also pass on a peer's clock, which adds round trips to that peer. The 0.42 s that remain are too few for the farthest.
Seeds 41 and 573 also miss `not-hiding` just after a split begins, and 250 misses `accepts`. Those were not traced.

**Tried for a slow clock.** Every lease was made 170 ms shorter, which cut the wait under a bound of 2 s from 1.58 to 1.41 s. That needs 40 ms added to the wait, or a harmless freeze no longer fits in it.
`known_issue_a_slow_intake_clock_…` still found a late receipt among its seeds, and four tests of short bounds and drift passed. The lease was then 1.12 s, and must outlast a change of intake of 1.1 s, so it cannot shrink further.
Edges of 0.5.0 would also outlast the shorter wait during an upgrade. It was not kept.

## Changes of origin that stayed open under faults

The record in which 10 of 165 stayed open was not read again. Two new runs on real processes, with 72 faults of intakes, majorities, servers and links, left none open.
In a model tester's run one did stay open. Its edge had been killed twice in a split, and was still catching up 100 s after the heal. So it had no lease of its own, and had not ended its predecessor's. Why its catch-up stalled was not traced here.

## Changes of origin that wait 80 minutes

Six of 600 seeds of `changes_of_voters_under_faults_…` end in the wait: 329, 405, 414, 492, 531 and 552. The intakes' files were read for the first five.
In each, voters had rebooted or got an old disk around a removal, which voided their files, and none of the rest came to know every lease.
The model shows a false `done` if such files count (`RemovalVoidsFiles`). `known_issue_a_reboot_across_a_removal_costs_the_whole_wait` shows the wait.
