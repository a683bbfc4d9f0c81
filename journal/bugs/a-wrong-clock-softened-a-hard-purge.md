# A wrong clock made a hard purge act as a soft one

**Found by** `chaos` seed 3000481, in the simulator's audit. The twin was found by reading.

**How it showed.** An edge's clock ran fast while heavy loss kept its grants away. A prompt purge then only had the last second's bodies checked, and an origin's wrong 304 would have kept one for good.
A slow clock on a cut-off edge did the same at the heal, and so did a fast one on the intake.

**Cause.** `drop_by` rested on one reading of the stream's clock, however far that lay from the purge. In the first case it was long before, and in the twin long after.

**Fix.** A late frame is dated by the readings on both sides of it, and the later date counts. A clock that errs one way leaves the truth between the two.

- An edge that has had no grant for 2 s leaves a frame that seems late until the next, as it does one of unknown age. A frame that seems prompt is still taken at once.
- Each position that a grant names keeps the reading from before. That is timed from the ask, so no delay makes it too late, and with true clocks it drops nothing more.

**Rejected.** Allowing every clock its tenth would drop 30 s of good bodies after a split of five minutes. Dating each push on arrival would drop 2 s of them at a heal.

**Failed attempt.** At first the earlier reading was the last that had moved on at all. The pinned seed 721238 then failed `no-over-purge` 27 times, since an intake whose clock has stopped gives an old reading for a new one.
The time of that reading now moves on at most twice as fast as the readings do.

**Cost.** Such an edge applies that purge only with its next grant, and until then is like one that is cut off. After a split in which a clock erred, bodies are dropped for up to that error after their purge, in either sense of the error.

**Tests.** `a_fast_clock_that_no_grant_corrects_does_not_soften_a_prompt_purge` and `a_clock_that_errs_one_way_in_a_split_softens_no_purge`. They were 1,095 and 235 ms early before.

## When the intake stops in the split

One reading was all that there was if the stream's intake had died, since none came from after the purge, or had restarted, since the one from before was of another epoch.
The grantor's estimate of a silent stream's clock now stands in for the later reading, and the earlier one counts for later epochs too. Both can only make a date later, so a racing grantor does no harm.
The cost is that a slow one drops bodies for as long after the purge as its clock lost.
The tests are `a_clock_that_errs_in_a_split_in_which_the_intake_stops_softens_no_purge` and `a_clock_that_loses_in_a_split_in_which_the_intake_restarts_softens_no_purge`.

## What is left

If a clock gains before the purge and loses as much after it, both readings are right. The edge hears just what it would with true clocks and an earlier purge, and must then spare the bodies in between.
So no rule keeps both promises, and `a_clock_that_gains_and_then_loses_in_one_split_softens_a_purge` (a former expected failure) shows it.
Those bodies are still checked with the origin, so an old one is served only after a wrong 304.

**Since then.** The test is now `known_issue_a_clock_that_gains_and_then_loses_softens_a_purge`.
