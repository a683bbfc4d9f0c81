# An intake that nobody heard held requests for over two seconds

**Found** by chaos seed 8301153, in which `refuses` failed.

**Cause.** A one-way cut turned round. The intake heard its peers again, and their reports still echoed one of its own from a second before. An echo counts for 3 s, to allow for long paths.
So it believed in a majority, took the requests that had been waiting, and held them for the whole time that saving may take.

**Fix.** A peer counts towards the majority for taking purges only while its echo moves on. After a second of reports with the same echo it no longer does, however long the path. Nothing about saving changes.

**Cost.** If the delay towards its peers suddenly grows by over a second, an intake refuses until their echoes move again.

**Test.** `it_is_refused_within_two_seconds_if_a_one_way_cut_turns_round`.
