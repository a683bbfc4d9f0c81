# A restore forgot an edge that was cut off

**Found by** two model testers, of the core and of the operator's tools. After a restore, a change of origin was "in force everywhere" and a purge `done`, while an edge that had been cut off throughout served the former origin's page.

**Cause.** [The register of servers](counts-stood-in-for-servers.md) was not in the manual's backup. The edge went on believing that it was waited for.

**Fix.** In part, and in the manual only: the backup now has the register and the census. A server of an earlier network counts as having had no change of origin, so the next one waits for it.

**Still open.** An edge that the backup does not list is not waited for. The intakes then hold and hear the same as if there were no such edge, and the edge hears the same as in any split.
So either no change of origin could finish after a restore until an operator vouched for the fleet, or an edge would have to refuse reads in every long split. Neither was tried.
A change of origin that was still waiting at the backup is forgotten too, since the publishers file does not mark it. That could be mended, and was not tried.

**Tests.** `the_guides_restore_keeps_the_wait_for_an_edge_that_is_cut_off`, `known_issue_a_restore_forgets_a_cut_off_edge_that_the_backup_does_not_list` and `known_issue_a_restore_forgets_a_change_of_origin_that_was_waiting_at_the_backup`.
