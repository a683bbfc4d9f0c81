# One unreadable spool file silenced a witness

**Found by** a model that read the code for shared causes.

**Seen** only in a test. No later file was adopted or deleted, so the spool would have filled, and its intake stopped answering as a witness.

**Cause.** `RecordSpool::take_orphans` returned at that file each time. As twins, an entry with no metadata failed the whole listing, and a file that could not be deleted kept its name from being used.

**Fix.** Such a file is logged, kept and tried again, but nothing waits for it and it counts for none of the spool's room.

**Cost.** It stays on the disk until an operator deletes it.

**Test.** `a_file_that_cannot_be_read_holds_up_no_other_and_is_adopted_once_it_can`.
