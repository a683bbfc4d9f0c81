# A refused file of another network revoked an edge

**Found by** a model tester of restores. Staging's publishers file was put on a production intake. It was refused, but production's `paris-1` was revoked for good.

**Cause.** A regression from [applying a refused file's revocations](master-copy-at-alternating-intakes.md). A token's hash is unique to a network, but an edge's name is not.

**Fix.** A refused file revokes only tokens.

That missed one path, as another model tester found. At an intake with an empty disk, such a file is not refused but reported as differing from the table, and its edges and former IDs still counted.
Now they count there only if its revision shows a later backup of the table that this one was restored from.

A third tester found that the file need not differ or be refused at all. With the same publishers, or none, it was taken and its edges were revoked. At an intake whose last file had never been pulled, it passed for an edit of that.
Each fix had mended one path. Now the file's revision is looked at first: one that names a table which is neither this one nor one that it was restored from is not taken, unless the table is still empty, or an edge has shown a restore whose backup is yet to come.

**Cost.** After a restore from a file that was never pulled, and until an edge has shown it, a pulled backup of the lost network needs `publisher push`. A `revoked_edge` line in a refused file waits until the file is mended, as in 0.3.0. The refusal is reported.

**Tests.** `a_file_of_another_network_changes_nothing_whatever_publishers_it_has`, `a_refused_file_of_another_network_revokes_no_edge`, `nor_does_it_on_an_empty_intake_or_hide_a_publishers_history` and `a_later_backup_revokes_its_edges_though_an_earlier_one_came_first`.
