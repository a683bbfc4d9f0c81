# An untouched file was called an older copy after an upgrade

**Found** by a model tester of the operator's tools, and repeated on real processes. A command wrote an intake's publishers file under 0.3.0. At an intake that was already upgraded, a pulled file of that version was edited by hand.
After its own upgrade, the first intake reported its file as "an older copy". The table is right, and `larkspur publisher pull` ends the report.

**Cause.** Release 0.3.0 kept no note of a file that a command wrote. So the upgraded intake takes it for one that has just been put there, and it does lack a later copy's edit.

**Why it stays.** Had someone put an old copy there while the intake was stopped, the file and the intake's notes would be the same, and that must be reported: whoever put it there may believe that it undid the edit.
Only the file's times could differ, and copying tools keep those.

**Test.** `a_file_that_a_command_wrote_before_an_upgrade_is_called_an_older_copy` (a former expected failure) in `copies.rs`.

**Since then.** That expected failure went with the design that it tested: see [the publishers file](../publishers-file.md).
