# A lower cap on the log lost a second purge

**Found by** a model tester of the manual's assumptions.

**Seen.** A request with `again_after_s: 70` waited while the intakes were restarted one at a time with a lower `max_disk_mib`. Each then said `covers: both`, and the second purge never came.

**Cause.** The log dropped first and the intake copied afterwards, from memory. A new process had nothing in memory yet, and its first commit applied the new cap. It then read the unfinished part of the log, and took no frames for no requests.

**Fix.** The order is turned round. The log says what it would drop next, the intake copies the waiting requests out of that, and only once the copies are synced does it tell the log that the frames are unneeded.
Until a start has read its log, nothing beyond the stored mark may go. The cap, the retention and a full disk all obey this.

The receipt no longer rests on that alone. Whatever a start should have read and did not, and whatever an intake gives up without having had it, is listed as unread. No request there passes for finished.

| Option | Verdict |
|---|---|
| Keep every segment from the first unfinished request on | An hour of a busy log over its cap |
| Have the log carry frames of memos forward by itself | It cannot tell finished requests from waiting ones, and a new intake would not get them |
| Mark frames as dropped but keep their files until the copy is in | No new call, but a full disk has no room for the copy |
| A reserve file for the copies | Fresh purges would use it up first |
| **Announce the two oldest segments ahead of time** | Chosen. The copies are made while there is still room |

**Cost.** The log can pass its cap for about half a second, or for as long as its intake cannot write while a request waits. Requests in the two oldest segments are copied even if the log never fills.
A disk that fills faster than the copies are made refuses purges until it has room, where it used to risk the request.

**Tests.** `it_outlives_restarts_with_a_lower_limit_…` and `an_intake_that_joins_after_every_log_has_lost_…` in the scripted network, `neither_a_lower_limit_nor_a_full_disk_…` in the log, and the rule `KeptUntilCopied` in the model.
