# A copied disk undid a revocation

A model tester of the operator's tools put one disk back from a copy, beside an intake that had missed a revocation. They founded an era, and the token worked again.
That happened with an edge in reach that had restarted, and with one that held the revocation but could not reach the intake that drew the era.

**Cause.** Only the drawing intake's own knowledge of the edges held an era up, and an edge forgot its version when it restarted.

**Fix.** An intake that knows of a higher version than it holds backs no era. An edge keeps its version and the proof of it in its memory file, and tells the intakes until they have it.

**Still open.** With no such edge in reach, nothing tells the copy from a restart. The only sure rule would be to found no era without an operator, which gives up the promise that a majority goes on.
The intake that returns with the lost change also raises no alarm. That was not tried.

**Cost.** An edge writes its memory file after each change to the publishers, at most twice a second.

**Tests.** `an_edge_that_has_had_a_lost_change_holds_up_an_era_through_any_intake_and_after_a_restart`, and `known_issue_a_copied_disk_can_undo_a_change_while_no_edge_is_in_reach`.
