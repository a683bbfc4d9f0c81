# A restore forgot an edge that was cut off

**Found by** two model testers, of the core and of the operator's tools. After a restore, a change of origin was "in force everywhere" and a purge `done`, while an edge that had been cut off throughout served the former origin's page.

**Cause.** [The register of servers](counts-stood-in-for-servers.md) was not in the manual's backup. The edge went on believing that it was waited for.

A change of origin that was still waiting at the backup was forgotten too, since the table marks it and the publishers file does not.

**Fix.** The backup has the register and the census. A server of an earlier network counts as having had no change of origin, so the next one waits for it.
The register also keeps each change that some server may lack, by its new origin. One from an earlier network counts as made by the restored table's first version.

**Cost.** Such a change then waits for every server in the backup, also one that had had it, and so do other publishers with the same origin.

**What no fix can mend.** An edge that the backup does not list is not waited for. This assumes that a cut-off edge goes on asking its origin, and that a restored network's receipts finish with no further step.
Take two fleets that differ by one edge, which joined after the backup and is cut off across the restore. The restored intakes hold and hear the same in both, so they say `done` in both or in neither.
The edge hears the same as in any split, so it asks its origin in both or refuses in every long split. Only the operator can know of it, and the manual says to copy the list after adding edges.

**Tests.** `the_guides_restore_keeps_the_wait_for_an_edge_that_is_cut_off`, `the_guides_restore_keeps_the_wait_of_a_change_of_origin_that_was_waiting_at_the_backup`, the one in `census/waits.rs`,
and `a_restore_forgets_a_cut_off_edge_that_the_backup_does_not_list` (a former expected failure).

**Since then.** That expected failure went with the design that it tested: see [origin leases](../origin-leases.md).
