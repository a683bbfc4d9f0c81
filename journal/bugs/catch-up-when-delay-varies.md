# Catch-up crawled where a link's delay varies

**Found by** a model tester who let the delay of an otherwise perfect link swing by 200 ms once a second.

**How it showed.** Catch-up took 52 s or more, where 0.3.0 took 3 s.

**Cause.** [The window](catch-up-behind-a-deep-queue.md) took any 80 ms of delay for the reader's own queue. It halved in every round trip, and grew back by only an eighth.

**Fix.** At 80 ms the window only stops growing. It halves for each second that the delay stands, or in every round trip beyond 240 ms.

**Result.** The tester's case took 1.8 to 2.5 s in three runs. Scripted swings with periods of 0.7 to 9 s take 5 to 9 s, where they took 4 to 80 s.

**Cost.** Twelve real edges behind a deep queue took 24, 31, 34, 37 and 39 s, so four runs in five missed the 30 s allowed. None emptied its cache. Earlier runs of the old window took 22 to 30 s, but the two were not run side by side.
The scripted test of that case does not show this (17.8 s, from 18.0). A path that has just grown by 150 ms takes 8 s in a script, where it took 5.

**What remains.** A swing beyond 240 ms still halves the window in every round trip.

**Test.** `a_delay_that_swings_by_itself_does_not_make_catch_up_crawl`, in `crates/protocol/tests/scripted`.
