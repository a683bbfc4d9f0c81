# An older file was applied, and so was a refused one after a restart

**Found by** a model tester of the operator's tools.

**Seen.** A repeated deployment of an older generated file undid two edits, once a command had touched that publisher. A file that had been refused took effect at the intake's next start.

**Cause.** An old copy was known only by a version that held its very records. A file that a command had written was the baseline only in memory, and a refusal was not kept at all.

**Fix.** The table knows an exact copy by its digest. For an old copy that has been edited since, the check now compares fields and passes over those that never reached the file. The intake notes every file that it takes up, and any that it refuses, on disk. The draft that covered a crash is gone, since the table has the record.

**Cost.** An intake writes a copy of its file after each command beside it. A file that 0.3.0 refused has no note, so it must be settled before the upgrade.

**Test.** `an_older_copy_is_refused_whenever_a_command_has_touched_its_publisher` and `a_refused_file_stays_refused_through_a_restart_even_once_its_cause_has_passed`.
