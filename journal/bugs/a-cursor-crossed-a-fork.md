# A feed's cursor crossed a fork with no flush

**Found by** a model tester of the feed.

**Seen.** The same snapshots of all intakes were put back twice. A follower went on from its cursor of the first time, and never got the second time's purges up to that position.

**Cause.** Both times the intakes claim the same epochs, so only the frames' hashes tell the two pasts apart. The cursor was checked only against the link in the *next* frame, and that left three ways through:

- A cursor "from now" had no hash.
- If the log ended just at the cursor, there was no next frame. The live feed then went on by position.
- If the next frame opened an epoch and covered the cursor's position, its link was to an earlier frame.

**Fix.** Every cursor has the hash of its own frame in each stream. An intake answers 410 unless its log has that very frame, or a sweep that covers it and so brings a flush. The hash has four bytes now, since with two, one fork in 65,536 would pass.

Putting the branch's name in the cursor would not do. Intakes that are all present begin no branch.

**Cost.** One read of the log for each stream when a follower connects. A cursor from beyond a snapshot now gets 410 after one restore too.

**Left.** A frame that the log has discarded cannot be compared. The link in the next frame is then the only check.

**Test.** `no_cursor_skips_purges_in_silence_when_the_same_disks_are_put_back_twice`.
