# An early approval lost the changes that servers could have given back

**Found by** a model reader of the code.

**Seen.** The intakes were restored while the edge was off, and `publisher approve` exited 0. The edge then gave back only its revocations. A confirmed token and a change of origin were gone.

**Cause.** An approval waited for the copies of the servers in touch, and that may be none. Nothing told restored intakes whom to expect.

**Fix.** An intake's backup lists the IDs of its servers, and the restored table keeps them until the approval. That waits up to 15 s until half of them have the new table, and is otherwise refused with the count and `--force`. With no such list it waits for half of the servers that the intake knows, and for one at least.

A count alone would have let new servers stand in for the old ones. `publisher pull` writes no list, since commands and intakes of 0.6.0 must still read such a file during an upgrade.

**Cost.** An approval takes 3 s longer, and a restore with most servers gone needs `--force`. The latest backup is written again when servers come or go. It has 16 more bytes for each, in a line that 0.6.0 cannot read.

**What stays.** An edit before the approval still ends the giving back, and waits only for the servers in touch. A listed server counts even if it has lost its copy.

**Test.** `a_new_server_does_not_stand_in_for_those_that_the_backup_lists` and `a_backup_that_lists_no_servers_is_not_approved_before_one_is_heard`.
