# A shield gave a waiting child the copy that the awaited purge had killed

**Found by** a model tester of shields.

**How it showed.** A reader's fetch began while the shield held a child back. The child got that copy, and kept it after `done`.

**Cause.** A reader may have any copy whose fetch began after it arrived, and a child's arrival was noted before its wait.

**Fix.** The gate notes when the demand was met, and counts no fetch from before then, be it a 304 or not.

**Cost.** None.

**Test.** `a_child_gets_no_label_and_no_copy_from_before_its_demand_was_met` in `crates/shm/tests/shared`.
