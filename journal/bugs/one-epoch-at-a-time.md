# Catch-up read one epoch in two round trips

**Found by** a model tester who restarted an intake 80 times during a split.

**How it showed.** A city 140 ms away took 49 s to read 81 purges.

**Cause.** Only an epoch's opening says where the one before ended, so a reader ordered the newest epoch of a gap, and learned of the next from that.

**Fix.** The openings' names are known, so it orders up to 64 at once. An epoch that was never opened is answered with the frame that covers it.

**Cost.** A gap that spans an era orders up to 64 copies of one small frame.

**Test.** `a_gap_of_many_epochs_takes_only_a_few_round_trips`, in `crates/protocol/tests/scripted`.
