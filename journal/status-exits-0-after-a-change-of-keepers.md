# `status` could exit 0 just after an intake was given a stream to keep

**Found by** a model, by reading. It was not run on real processes.

**Cause.** Only an intake that had never answered was waited for. If a link was cut later, and the roster then changed, the old answer stood and nothing seemed left to copy. So it did for the first second or two after any change.

**Fix.** An answer counts only if it came while this intake kept all the streams that it keeps now.

**Cost.** `status` exits 1 for up to 2 s more after such a change.

**Test.** `an_intake_that_is_given_a_stream_to_keep_waits_for_those_that_it_hears_to_answer_again`.
