# Followers stalled in their turns to read the log

**Found by** model testers of the feed and of the limits.

**Seen.** Twelve slow followers of one publisher held up another's for 58 s. Beside an intake whose disk hung, a follower at a sound intake got only heartbeats, with no end.

**Cause.** All publishers' followers stood in one queue for two turns of 10 s. The feed gives up on a silent intake after four fetches of 3 s, and each turn's end forgot the count.

**Fix.** A publisher's followers first wait for each other, so it has one place in the queue. The count belongs to the follower.

Ending a turn whenever the reply is full was rejected, since that drops the reader's window and records after two batches.

**Cost.** One publisher's followers catch up one at a time, where two did.

**Left.** Two slow publishers still cost the others up to 10 s. The hung intake's purges come as a flush after 30 s, though its witnesses' spools have their records.

**Test.** `one_publishers_stuck_followers_do_not_hold_up_anothers` and `a_follower_gets_past_the_purges_of_an_intake_whose_history_hangs`.
