# A woken server was slow to pull the purges of its first moments

**Partly fixed. Found by** `half-hang` on real servers, in which half of them hang for 25 s at the peak.

**Seen.** Purges of the first 200 ms after the pause took 1.0 to 1.6 s on some woken servers, which broke their p99.9. The simulator did not show it.

**Cause.** A server has no parent for that long, and pulls the newest part of its gap. Notes from 458 woken servers showed two brakes.
Its old socket showed up to 250 losses from before the pause, which no peer still held. Asking for those in vain made it back off to a window of a few frames. And each further try waited 250 ms, which is meant for a link that a region shares.

**Fix.** An unconfirmed server forgets what it wanted below the newest part of a long gap. A member tries again after 62 ms. Its download also [begins at once](../a-cheaper-catch-up.md#after-a-pause).

**Failed attempt.** With 20 ms a simulated server used up its tries before its parent had the frames, and took 1.6 s where it had taken 0.6.

**What remains.** On 4,000 servers 20 still missed on sound machines, against 21 before. The gain of this change alone was not measured on real processes.

**Test.** `a_member_that_wakes_pulls_only_the_newest_frames_and_soon_tries_again`.
