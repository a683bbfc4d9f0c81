# A receipt stayed at `first` though the second purge had come

**Found by** a model tester's record under faults, after a fork.

**Cause.** An intake that cannot have read a request says `both` only if its present process has seen the repeat done. A restart forgot that. The record was not traced, but the scripted network gives the same result in this way.

**Fix.** When such a receipt is wanted, the intake asks the others. One that knows answers with the positions within which the repeat lies, and the asker says `both` once the publisher's `done` has passed them.

**Cost.** One new kind of message. The first ask for such a receipt still says `first`. If every intake that knew has restarted or been replaced, it stays there, which is true but of little use.

**Test.** `an_intake_that_restarts_after_a_fork_learns_from_the_others_that_a_repeat_came`.
