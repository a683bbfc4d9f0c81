# `forget` failed, and took effect

**Found** by a model tester of the operator's tools. Beside an intake with a full disk the command exited 2, and the city was forgotten all the same.

**Cause.** The intake lowered its count, which the others copy, and then gave up because it could not save it.

**Fix.** It waits 2 s at most for its own disk, and reports what a majority of intakes has.

**Test.** `forget_says_that_it_took_effect_though_its_intake_cannot_write`.
