# A removed intake whose disk had failed never exited

**Found by** a model tester, by reading. A scripted test then showed it.

**Cause.** Such an intake sent nothing and dropped every message, so it never heard that it was removed.

**Fix.** It shows its roster to its peers now and then, and takes a later one. It still says nothing else.

The same tester thought that `intakes remove` might hang after a restore under the edges' roster. It does not: `intakes_that_were_restored_under_the_servers_roster_can_change_it`.

**Test.** `an_intake_whose_disk_has_failed_learns_that_it_is_removed`.
