# A history that was still being opened passed for an empty one

**Found by** a model developer, as a test that failed in 1 of 10 to 5 of 12 parallel runs.

**Seen.** After a restore, every `status` exited 0 within 2 s. The one intake that held the restored history then lost its disk, and the history with it.

**Cause.** An intake answered a survey before it had read its file, and so showed no rows. The asker took that for its whole backlog.
Any intakes that start together could do so.

**Fix.** Holdings say whether the file is still being opened, and such an answer does not count. It is asked again after 0.1 s.

**Cost.** `history_refilling` lasts for as long as a peer's disk hangs at its start.

**Test.** `the_history_of_an_intake_that_the_restored_roster_lacks_outlives_each_disk_and_a_removal` shows it by chance. It then passed 24 runs
of 24, twelve at a time, and each of them met such an answer.
