# `status` overstated how far back the log and the history reach

**Found by** a model tester of retention.

| Seen | Cause | Fix |
|---|---|---|
| The log's reach stood after a long absence or a full disk | It was the oldest segment's age, though later frames had been given up | It begins after the last segment that has frames from before a discarded one |
| A restart cleared `log_short` | It rested on a counter in memory | The log is short if it has lost a segment and its oldest is younger than the retention |
| The history's reach stood after a full disk | Gaps in the newest records, which are every publisher's, were passed over. And the figure outlived a deleted file | Those gaps count, and a deletion resets it |
| It exceeded the retention after a long stop | Old rows are kept for a retention of running time, and the others no longer had the rows that followed | It ends at the retention |

**Cost.** The log's reach can be up to a segment too short, and it leaves out what catch-up has read from peers. After `retention_s` is raised, the log counts as short until it has grown to that.

**Left.** While the history is copied afresh, its reach is that of the oldest row so far. `status` says `history_refilling` meanwhile.

**Tests.** `a_log_that_lacks_room_still_says_so_after_a_restart`, `the_reach_ends_at_the_frames_that_were_given_up_after_an_absence` and `the_reach_ends_at_the_retention_and_…`.
