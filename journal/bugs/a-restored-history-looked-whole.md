# After a restore, a list of purges did not say where the history began

**Found** by a model tester. After a restore without the history, a search said `complete: true`.

**Cause.** `complete` speaks of the time since `kept_since`, which was rightly the time of the restore. But the manual did not say so, and
`larkspur history` showed that time only if it found nothing.

**Fix.** The command gives that time at the end of every list. And the table remembers the file that it began as. If `publisher pull` wrote that
file, as the manual's backup does, there was an earlier network. A search that reaches back past the history's first run then has a warning.

**Second fix.** A model tester of the table restored 12,000 publishers beside running edges, and the search said `complete` again. The file had to be version 1, but an edge's claim had been quicker and made the intakes skip.
Now the first file with any publishers counts, if it names another table. And a skip before the first edit is a sign of its own, which the table keeps in one more byte of its snapshot. That also shows a restore from a file that was never pulled.

**What remains.** Edges claim no table that has never changed. So then, or if none shows its claim before the first edit, a restore from a master copy that was never pulled gives the intakes the same bytes as a new network has. Calling every search of the time before a network began
incomplete would be true, but would make `larkspur history` and `explain` exit 1 for the first week of each new network.

**Cost.** After a restore without the history, a search with no `since`, and so `explain`, exits 1 until that time has expired.

**Test.** `a_search_of_the_time_before_a_restore_without_the_history_is_not_complete` in `crates/larkspur/tests/operate/history.rs`.
`an_edge_shows_a_restore_from_a_file_that_was_never_pulled`, and those in `crates/publishers/tests/table/restores.rs`.
`a_restore_from_a_file_that_was_never_pulled_…` was expected to fail.

**Since then.** That expected failure went with the design that it tested: see [the publishers file](../publishers-file.md).
