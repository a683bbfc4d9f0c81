# A dead intake's last burst emptied every cache

**Found by** a model tester of aged networks.

**Seen.** An intake's link failed in a burst, and the intake died and was removed. When the retention had passed, every server dropped every copy, and followers got 410.

**Cause.** The logs held over 1 MiB of its frames above a gap. That was too much to write again, so `discard` raised the discard mark over the gap. Leases then demanded frames that no node had.

**Fix.** The mark never passes a gap. Such frames are dropped, and the log notes their spans in memory. If the gap is ever filled, the mark passes them in the same commit, because the intake's votes then count them. An opening that covers them clears the note. The stream's last frame below the gap is now kept in this case too.

Simply forgetting that they were held would not do: the running intake still counts them, and would vote for frames that its log has neither kept nor discarded.

**Cost.** None.

**Test.** `nor_is_a_gap_claimed_below_a_dead_intakes_last_burst` and `the_opening_that_covers_such_a_burst_discards_nothing`. Two tests of limits had asserted that the gap was claimed, and the tests of crashes relied on it. Those now let a frame above a gap go with its segment, and fill gaps now and then.
