# Every restart made a dead intake's second purge again

**Found by** a model tester of splits and crashes.

**Seen.** An intake lost a frame, took a purge with `again_after_s`, and died before it answered. From then on, each clean restart of any intake made that purge again.

**Cause.** A start reads the requests beyond what is finished, and that mark never passes a gap. The memo of the repeat lay in a live stream, behind the mark, and was not read.

**Fix.** A request that a start finds above a gap is set aside until the log reaches it without one. It is taken up in the same step as that sync, so no receipt passes over it. If it was acknowledged, a majority has all before it, and the gap is soon filled. The tester also proposed writing off a removed intake's stream, but that leaves a dead intake that is not removed.

**Cost.** If every intake restarts before such a request is due, its repeat is made only when the gap ends. Its sender got no acknowledgement. A repeat that was made can come once more if the gap ends later.

**Test.** `no_restart_makes_its_repeat_again`. `restarted_intakes_make_it_once_the_gap_is_filled_or_covered` and `an_intake_that_starts_with_it_above_a_gap_of_its_own_gives_no_early_receipt` show that none is dropped.
