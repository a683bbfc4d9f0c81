# An edge that crashed in a split answered 503

**Found by** a model tester of the manual's assumptions.

**Seen.** It refused every read until the heal, although the intakes still counted its lease.

**Cause.** The lease and the table were only in memory.

**Fix.** The lease is kept in `/dev/shm`, with the newest version that the edge has had, and the table in `data`. The next holder of the lock uses them if it has no lease after 2 s, and only with a table of that network that is as new.

**Cost.** A write of the public table after changes, for at most about one part in 200 of a thread's time. A clean stop or a reboot in a split still gives 503: a goodbye that got no answer may have been heard.

**Tests.** `an_edge_that_crashes_in_a_split_…` and `only_the_next_process_borrows_…`.
