# An edge's record of its routes trusted its disk and its name

**Found** by a model tester of the core, on real processes, in [that record](an-edge-that-starts-in-a-split-is-not-waited-for.md).

| Fault | How it showed | Cause |
|---|---|---|
| A read-only disk | After a change of origin and a reboot in a split, the edge served the former origin's page while receipts said `done` | It could neither replace nor delete the record, and told of the new table all the same |
| A disk that hangs | At the next new host the edge stopped serving from cache | The table waited for the write |
| New keys | After a crash in a split the edge answered 503 | The record kept the ID that the process had started with |

**Fix.** The first two are one flaw: a single version stood both for the table in force and for the record. Now a thread of its own keeps the file, and tries again each second.
While the file could take a later process back, the edge's asks say so, by a spare bit beside its symptoms, and the register credits it with no version. The record takes a new ID once the edge has been confirmed under it.

**Cost.** While an edge's disk hangs or is read-only, a change of origin waits for it as for one that is cut off. Its stop takes 3 s longer, and has no goodbye.
With a sound disk a change of origin can take 0.4 s longer, if the edge tells of itself during the write.

**Tests.** In `reroutes.rs`, `an_edge_that_cannot_record_a_change_of_origin_follows_it_but_is_waited_for` and `an_edge_that_was_given_new_keys_asks_the_origin_after_a_crash_in_a_split`.
In `registration.rs`, `it_is_behind_and_says_no_goodbye_until_its_disk_works_again`, which also shows that a table is taken before any write. `neither_a_table_nor_a_stop_waits_for_a_disk_that_hangs` holds a write open, as no test in the suites can freeze a real disk.
