# A failed command was made when a hung disk returned

**Found by** a model tester of the operator's tools. Beside an intake whose disk hung, `publisher set --origin` gave up after 60 s. The operator set the origin elsewhere, twice.
When the disk returned, the first command was made, and undid the later ones with no report.

**Cause.** The command waited for the watcher of the publishers file, which waited for the write of its note. It did so in a task that outlived its sender and had no deadline.

**Fix.** The watcher waits at most 2 s for a note.
No change is offered or proposed more than 50 s after it came, which also covers an intake that was paused. A sender's hanging up cannot serve instead, since the port takes that for a half-close.

**Cost.** A command that has queued for 50 s fails, 10 s before its sender would give up.

**Test.** `a_command_that_has_waited_a_minute_is_dropped`. The wait for a note was checked only with the tester's script, which freezes a file system.
