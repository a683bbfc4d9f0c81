# A woken intake said that dead edges had applied a purge

**Found by** a model tester of the core.

**Seen.** For 3 s after a pause, an intake's receipt counted as `applied` two edges that had died before the purge was sent.

**Cause.** Asks that had waited in the socket were dated when they were read. A live, confirmed server is taken to have applied whatever is done.

**Fix.** After a stall of a second, what is read in the next half second is dated at the stall's start, and is not passed to other intakes.
Trusting only a `done` that came from reports would not have helped, since the others stop waiting for a dead edge and then report it settled.

**Test.** `a_woken_intake_does_not_say_that_a_dead_server_applied_a_purge`.
