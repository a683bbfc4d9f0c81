# Traffic Server crashed under a rule's setting for the write lock

**Found by** a model tester of stock configs.

**Seen.** A segmentation fault when readers of a hit came together to store its transform, with `open_write_fail_action` 2 from a remap rule, or beside a Lua transform.

**Cause.** The fault is Traffic Server's own. The plugin ended the wait for that lock for fetches and second lookups, but not for a plain hit.

**Fix.** It ends the wait for every hit.

**Cost.** Each hit overrides two settings. That was not timed.

**Test.** `test_readers_who_would_store_one_output_together_crash_nothing`.
