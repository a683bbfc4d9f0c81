# A woken feeder made dead edges count as `applied`

**Found by** a model tester of the protocol.

**Seen.** A city's feeders were paused, and its other edges killed. For 3 s after the feeders woke, a receipt counted the dead ones as having applied a later purge. `done` was right.

**Cause.** Asks that had waited in a courier's socket were dated when they reached the intake.

**Fix.** The intake dates an ask by how far its edge's own clock has moved since the last one, if that makes it over a second old. That holds wherever it waited.
A clock that has stood still looks the same at first, so asks that go on coming equally late for a second are believed.

**Cost.** An edge that was frozen with its clock shows as silent for a second longer. An intake that has never heard an edge has nothing to compare with, and believes its first ask.

**Test.** `a_woken_feeder_does_not_make_dead_servers_count_as_applied` and `a_server_whose_clock_has_lost_time_counts_as_live_again`.
