# Lost logs and tables passed for new ones

A model tester of the core deleted the segments and checkpoint of every intake. They began again in silence, and an edge that had missed a purge kept the old page.
With the table files deleted instead, a revoked token worked again and nothing said so.

**Cause.** A log with no files looked like a first start. The checkpoint did know the table's version, but overwrote it.

**Fix.** Blank logs begin [a new network](a-restore-used-positions-again.md), which keeps the tables. The checkpoint keeps the highest version, and the intake treats it like an edge's
claim: it skips past it, and reports `CHANGES LOST`. Passing over 1,000 epochs, as for a lost checkpoint, would have failed the second time.

**Cost.** Every edge empties its cache in both cases. The lost changes must still be repeated by hand.

**Tests.** `logs_that_are_all_lost_begin_a_new_network_with_the_same_table` and `tables_that_are_all_lost_do_not_use_their_versions_again`.
