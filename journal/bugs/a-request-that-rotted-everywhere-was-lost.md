# A second purge was lost if its frame was damaged in every log

**Found by** the model that fixed [damage to one log](a-damaged-request-passed-for-a-finished-one.md).

**Seen.** In the scripted network, all three intakes restarted without the frame of a waiting request, and the edge had restarted too. The second purge never came.

**Cause.** The logs gave the frame up, and only empty or old disks owed a sweep for what they had given up.

**Fix.** A log that gives up damaged frames beyond its mark of finished requests owes a sweep, whose later sweeps stand in for the repeats. The debt is saved in the same write.
Until then the log keeps the hole, and its intake does not call it intact.

**A twin.** The log stored a debt of a sweep only once some intake had skipped epochs. It now has a record of its own.

**Cost.** After such damage each copy is fetched again, at once and after each later sweep, although the frames may have held no request. An intake that is already at work recovers again, as after a reboot. The receipt stays at `first`.

**Tests.** `a_later_sweep_stands_in_for_a_request_that_is_damaged_in_every_log`, and `SweptIfGivenUp` in the model.
