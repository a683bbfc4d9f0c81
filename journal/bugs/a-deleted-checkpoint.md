# An agent reported checkpoints that went to a deleted file

**Found by** a model tester of Varnish and nginx.

**How it showed.** After a reboot the cache was empty.

**Cause.** It appended to the file that it had open.

**Fix.** It writes a whole checkpoint once the path no longer names that file.

**Cost.** Two `stat` calls for each checkpoint.

**Test.** `a_checkpoint_that_was_deleted_is_written_again` in `crates/shm/tests/shared`.
