# Restarts began a dead intake's wait again

**Found by** a model tester of the core.

**Seen.** An intake took a request with `again_after_s: 60` and died. The others were restarted 50 s later, and the second purge came after 117 s.

**Cause.** Only the intake that took a request wrote down the time that had passed.

**Fix.** Every intake now does, every 8 s for the others' requests. Two intakes may count the same seconds, so a start takes the most that any one stream has, and never the sum.
The new memo has frames of its own, since release 0.5.0 reads a frame only up to the first memo that it does not know.

**Cost.** One small frame from each intake every 8 s while any request waits. A round of restarts can still add up to 8 s.

**Tests.** `restarts_do_not_begin_a_dead_intakes_wait_again`, and the rule `OneStreamsTime` in the model.
