# A restarted intake said `both` within a grace

**Found by** a model tester of the core.

**Seen.** A publisher with `serve_stale_s = 15` sent a soft purge twice. An intake that restarted just after the second said `covers: both` 14 s early, while the old page was still served stale.

**Cause.** A receipt covers both once the publisher's own `done` has passed every repeat that the intake has forgotten. A start took the mark of finished *requests* for that, and their repeats can lie far beyond it.

**Fix.** A start takes all that its log has ever held. The mark moves only while every forgotten repeat is synced, so that is enough.

**Cost.** After a restart, such a publisher's older receipts say `first` at that intake for one grace.

**Test.** `a_restarted_intake_still_waits_until_the_repeat_itself_is_done_for_its_publisher`.
