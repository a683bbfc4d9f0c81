# A crash cost a page's other variants

**Open.** Found by a model tester who checked a record of reads under faults.

**How it showed.** An edge fetched one variant of a page again, and crashed before its next checkpoint. Another variant, long on the disk, was then a miss.

**Cause.** The new copy revokes the page's record, and a new record has every variant. After the crash the journal applies that revocation again, and it kills the new record too.

**The attempt.** The journal applied each revocation at its own time. The test failed as before. The gate counts every stamp of a former process as no newer than its checkpoint, and every later purge as newer, since a stamp may otherwise outlive a purge that the checkpoint lacks. The attempt was dropped.

**Test.** The expected failure `known_issue_a_crash_just_after_one_variant_…` in `crates/larkspur/tests/disk/power_cuts.rs`.
