# A removed intake made its old purges again

**Found by** a model tester of aged networks.

**Seen.** An intake was cut off and removed, and ran on. When its link returned after the logs' retention, every purge in its log was made again.

**Cause.** A handoff ends at a frame that the heir's log has, or that is discarded and older than the removed intake's process. Here no frame was either.

**Fix.** When a peer falls silent, each intake notes the last frames that it had reported, by their links. These are [endings](../what-has-ended.md), so they outlast restarts and new disks. A removed intake copies them first, and stops at any that its log has.

The tester proposed trusting what was saved under the heir's own earlier voters. Snapshots of former voters have those too, so their purges would be lost.

**Cost.** A handoff begins a round trip later, or 3 s later among intakes of 0.6.0. Purges of the last round trip before the cut are still made again.

**Test.** `a_removed_intake_that_returns_after_the_logs_have_passed_makes_no_old_purge_again`, and `lab/model/src/handoffs.rs`.
