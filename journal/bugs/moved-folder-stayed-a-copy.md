# A moved folder was a copy for good

**Found by** a model tester of restores. A data folder was moved to a file system without creation times. At each later start it counted as a copy, so with one of three intakes dead no era came.

**Cause.** A regression from [the mark](a-copied-disk-undid-a-revocation.md). No new mark could be made there, and the old one stayed.

**Fix.** On such a file system, an intake that has recovered deletes the mark and stops trying. Other errors leave it.

**Cost.** Copies do not show there, as was documented.

**Test.** `a_folder_that_was_moved_to_where_files_have_no_creation_times_loses_its_mark`.
