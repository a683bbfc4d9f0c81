# One nearly full disk hid acknowledged purges, and flushed followers

**Found by** a model tester of the history's wait for room, which brought it.

**Seen.** An intake acknowledged 20 purges while its disk was all but full. No search had them, and a follower that resumed got `records_missing`.

**Cause.** Its rows waited in memory. They were not lost, so it began no new series, and its witnesses left the records in their spools.

**Fix.** It begins a new series whenever more of its own rows have to wait, so the witnesses adopt them. To give the feed no answer meanwhile would only have put the flush off by 30 s.

**Cost.** Such records are stored twice once the disk has room again.

**Test.** `witnesses_adopt_the_records_that_wait_for_room_at_their_intake`.
