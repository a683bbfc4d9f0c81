# The history lost records to clocks, stops and power cuts

**Found by** model testers of 0.5.0, and by a model's review of its assumptions.

| Seen | Cause | Fix |
|---|---|---|
| A lone intake that started a month ahead deleted its records, and said `complete` | Nothing checked a clock that no majority outvoted | After a leap of over an hour, expiry goes by running time for one retention. The file keeps that count |
| A power cut to both keepers lost about 30 s | Commits were not synced | They are |
| After a graceful stop and a new disk, searches said that the intake had failed | It exited before its last rows were copied | It waits up to a second for that |
| Searches warned of an added intake that had yet to start | It counted as silent | It does not while it has no run and has claimed no epoch |

**Cost.** Records outlive the retention after a long stop. The history syncs up to about ten times a second, or once a MiB, on its own thread.
The effect of that on a log that shares the disk was not measured. A stop takes up to a second longer.

**Not fixed.** A record that has no copy yet is lost if its intake crashes and loses its disk. Searches then say so.
Keeping it would take the text in the log's frames, which changes the wire, or an acknowledgement that waits for the copy. Neither was built.
`a_record_that_has_no_copy_yet_is_lost_with_its_disk` (a former expected failure) shows the loss, and fails unless the search owns up to it.
A wrong clock that no majority outvotes still misdates records, so a search by `since` can miss them.

**Tests.** `a_lone_intake_that_starts_a_month_ahead_keeps_its_records`, `no_record_expires_early_however_the_clock_leaps_…`,
`an_intake_that_is_stopped_for_a_new_disk_leaves_no_gap` and `a_clean_replacement_of_an_intake_leaves_no_warning_at_any_step`.
`a_commit_is_synced` reads SQLite's setting. No test cuts the power.

**Since then.** What that expected failure showed has been mended, and the test is `a_record_that_its_keeper_has_yet_to_copy_outlives_its_disk`.
