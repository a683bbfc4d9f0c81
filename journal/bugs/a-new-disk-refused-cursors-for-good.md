# Cursors did not pass between a new disk and the other intakes

**Found by** a model tester of [the fix for forks](a-cursor-crossed-a-fork-at-a-new-disk.md), which brought it.

**Seen.** One intake had been removed, and later another got a new disk. Fresh cursors got 410 between it and the rest for good, and its clean stop flushed its followers.

**Cause.** A new disk never gets an idle stream's last frame, and the feed named and proved places only by frames.

**Fix.** The feed also goes by the tip that the intake has [copied](a-new-disk-could-not-vouch-for-a-quiet-stream.md) from the others. Its cursors then have a hash, which also tells two pasts apart.

**Left.** A cursor from before the tip has come has no hash. The intake still takes it, since refusing would flush its first followers.

**Tests.** `a_copied_tip_names_and_proves_the_place_of_a_frame_that_the_log_lacks` and `a_new_disk_copies_a_quiet_streams_last_frame_and_keeps_it`.
