# The benchmark took a fallback for an over-purge

**Found by** the whole suite on a full machine, in `paused_nodes_wake_to_serve_nothing_stale` and in the benchmark of `test_tiers.py`.

**Seen** as two violations of safety. The kept output had lost the check's name, and showed only `accepts`, which decides no such test. A regression in the witnesses was the first guess, and a race between two looks at the lease the second.

Stopping the harness, and so the origin, for up to 1.2 or 2.5 s at a time failed `no-over-purge` in 5 of 6 runs of the first test. Stopping it for up to 2.5 or 4 s failed 1 of 3 of the second. Each example was a bystander that was called revalidated, but still had its first stamp.

**Cause.** An edge wakes unconfirmed, and asks the origin. It is confirmed meanwhile, gives up on the slow origin, and rightly serves its copy, as `fwd=stale; detail=stale-if-error`. The benchmark's reader took any `fwd=stale` for a revalidation. The checker of `tests/promises` already knew the case.

**Fix.** The reader counts it as an unconfirmed read. That hides no over-purge, since a copy that any purge has struck never gets this detail, and it is still no hit for `not-hiding`. The manual now lists the case.

A first attempt had the edge say `detail=unconfirmed`. It was dropped, because that detail promises a reply from the origin, and `unsure-never-serves` holds it to that.

**Cost.** None.

**Test.** `an_unpurged_copy_that_stands_in_for_the_origin_is_neither_a_hit_nor_revalidated`, and `a_confirmation_during_a_fetch_that_fails_lets_the_fresh_copy_stand_in` for the header.
