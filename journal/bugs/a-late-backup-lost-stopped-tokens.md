# A late backup lost stopped tokens

**Found by** a model tester of the core.

**How it showed.** Intakes with empty disks started on their first file, and the backup was pushed with `--force`. A token that it listed as stopped could not be revoked, and worked when its line returned.

**Cause.** Removing the first file's publisher overwrote the backup's list. A list was also ignored if the table already had one for that ID.

**Fix.** In both cases the two lists are joined. That of an earlier owner of the ID is still ignored.

**Cost.** None.

**Test.** `a_backup_that_is_pushed_over_an_earlier_table_keeps_its_stopped_tokens`.
