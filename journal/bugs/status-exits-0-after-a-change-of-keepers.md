# `status` could exit 0 before the others had said what they hold

**Found by** a model, by reading, and not run on real processes. A model tester of the core showed its twin: an empty intake that was cut off for its first 12 s, and whose history was then lost.

**Cause.** Only an intake that had never answered was waited for. If a link was cut later, and the roster then changed, the old answer stood and nothing seemed left to copy. So it did for the first second or two after any change.
The twin had used up its 10 s of patience while cut off, and saw the others as down for a second after the heal.

**Fix.** An answer counts only if it came while this intake kept all the streams that it keeps now. An intake is given up on only after it has been silent for 10 s while this one had a majority.

**Cost.** `status` exits 1 for up to 2 s more after such a change. Beside a dead intake, its 10 s begin at recovery and not at the start.

**Test.** `an_intake_that_is_given_a_stream_to_keep_waits_for_those_that_it_hears_to_answer_again`, and the one after it.
