# `explain` crashed an intake while another was added

**Found by** a model tester's load under faults.

**Seen.** While `explain` waited for a dead server, an intake was added and fell silent. Every intake that had been asked aborted.

**Cause.** The warning about a silent intake took its city from a roster that was read before the search, by an index that it lacked.

**Fix.** Such an intake is named as "just added". No other code in the intake's crate indexes a roster by another roster's index.

**Test.** `a_silent_intake_that_was_added_during_the_search_is_owned_up_to`. The tester's script passes too.
