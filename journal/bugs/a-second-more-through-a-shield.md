# A page lived up to a second too long through a built-in shield

**Found** by a model tester of shields. With `max-age=1`, a child served a page that was 1.8 s old.

**Cause.** The shield rounded `Age` down, and the child counted on from that.

**Fix.** For a child it is rounded up, unless the fetch began after the child asked.

**Cost.** A child's copy can expire up to a second early.

**Test.** In `crates/proxy`: `tiers::the_age_that_a_child_is_told_is_never_less_than_the_copys`.
