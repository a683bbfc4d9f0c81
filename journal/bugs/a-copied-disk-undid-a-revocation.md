# A copied disk undid a revocation

A model tester of the operator's tools put one disk back from a copy, beside an intake that had missed a revocation. They founded an era, and the token worked again.
That happened with an edge in reach that had restarted, and with one that held the revocation but could not reach the intake that drew the era.

**Cause.** Only the drawing intake's own knowledge of the edges held an era up, and an edge forgot its version when it restarted.

**Fix.** An intake that knows of a higher version than it holds backs no era. An edge keeps its version and the proof of it in its memory file, and tells the intakes until they have it.

**Second fix.** The first attempt held that nothing tells a copy from a restart. That is untrue of a copied *folder*, since the file system dates each file's creation. `table/original` holds its own such date,
and is made anew after each change. An intake whose mark does not match neither draws nor backs an era until it has recovered. The time of the last change to the inode was no use, since `chown` moves it.

An intake or a feeder that returns with a version which an era's first change passed over now has a version skipped, which raises `CHANGES LOST`, and lost revocations of tokens are made again.
The model checker found the feeder's case, when only the intake's had been mended.

**Third fix.** A snapshot of a whole disk keeps the dates. Let intakes A and B save a change while C is down, let B die, and put A back to before the change, with no edge in reach.
A and C then hold, bit for bit, what they would if B had died and A had restarted with no change made. This entry used to conclude that they "must go on". A model reviewer saw that they need not,
and that founding an era only when every voter answers ends the fault. That was declined: one dead intake of three and one restart would stop all purges until an operator came.

The flaw was that the edges' silence counted as their assent. Now an intake draws a bare majority's era only after it has heard, throughout its wait, from cities with at least half of the servers in its census.
Each feeder asks each intake every second, and shows its version and its roster, so no message changed. The model has the rule as `FleetIsHeard`.

| Case | What happens |
|---|---|
| No edges, or no census | The era comes as before. |
| Edges that remember no version | They count. Otherwise a power cut would stop a fleet with no data folders for good. |
| Exactly half | It is enough. Those servers have a majority of their peers, and a network of two cities survives the loss of one. |
| Most of the fleet is gone for good | The intakes wait for `larkspur forget`, or `--trust-disks`. |
| A lying edge | It can speak for any city, which gives the former behaviour. It cannot silence one. A stolen one can add cities to the census, which hold up an era until they are forgotten. |
| Edges and census files of 0.3.0 | They send and hold all that the rule reads. |

**Still open.** A snapshot still undoes a change that none of the edges heard has had or remembers, or if the census is empty. Only giving up a bare majority's eras would stop that.
The alarm needs the era's first change among the changes that the intakes still keep, which is up to 1,024.

**Cost.** A bare majority with sound disks now waits too, while no starting intake in it is in direct reach of half of the servers. The edges that it does reach ask their origins meanwhile. Its status, log and refusals say so.
The simulator's intakes now have a census too, and the lab's checks demand an era only where this rule allows one.
An edge writes its memory file after each change to the publishers, at most twice a second, and an intake [its mark](backup-over-an-unmarked-change.md). An intake whose folder was moved to another disk counts towards no era in its first start there.

**Tests.** `an_edge_that_has_had_a_lost_change_holds_up_an_era_through_any_intake_and_after_a_restart`, `a_copied_folder_founds_no_era_that_would_undo_a_revocation`, the two of
`..._returns_with_a_change_that_an_era_passed_over_...`, and for a snapshot `a_snapshot_undoes_no_change_while_most_of_the_fleet_is_out_of_reach`, the three after it, and `a_copied_disk_can_undo_a_change_while_no_edge_is_in_reach` (a former expected failure).

**Since then.** That expected failure went with the design that it tested: see [coming back without a wipe](../coming-back-without-a-wipe.md).
