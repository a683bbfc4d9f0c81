# A deleted file stopped an intake much later

A model tester of the core deleted an old segment, or the table's file, under running intakes. They failed when they came to remove it themselves. Until then, changes to the publishers went into a file with no name.

**Cause.** Every error of a removal counted as a failed disk, and nothing looked whether the table's file was still there.

**Fix.** A file that is gone counts as removed. The table's store looks before each record, and writes the file again from the open one.

**Cost.** A listing of one folder for each change.

**Tests.** `a_segment_that_somebody_has_deleted_expires_like_any_other` and `a_file_that_is_deleted_meanwhile_is_written_again`.
