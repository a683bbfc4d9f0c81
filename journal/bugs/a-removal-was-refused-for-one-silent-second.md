# `intakes remove` was refused because of one silent second

**Found by** [repeating the outside checker](checks-that-rested-on-chance.md) on an overloaded machine.

**Seen.** The command was refused for want of a majority, with every intake running.

**Cause.** A waiting request is judged again five times a second, by the peers that were heard in the last second. One bad moment in a wait of many seconds gave a final 409.

**Fix.** The request is refused only once too few have been up for 5 s, or for all of a shorter wait. The change itself is still proposed only while enough are up.

**Cost.** A rightful refusal takes 5 s.

**Test.** `a_removal_outlasts_a_short_silence_of_an_intake_that_remains`, which gave the same message without the fix.
