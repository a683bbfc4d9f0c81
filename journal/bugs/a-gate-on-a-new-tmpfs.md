# A cache did not follow its agent to a new tmpfs

**Found by** a model tester who read the code, and shown by a test.

**How it showed.** With the gate's folder mounted anew, a running cache stayed on the old gate, and so stayed unconfirmed. Nothing stale was served.

**Cause.** A cache knew the file by its inode alone, and each tmpfs numbers its files from the start.

**Fix.** It goes by the device too.

**Cost.** None.

**Test.** `a_cache_follows_its_agent_to_a_new_file_system_where_the_gate_has_the_same_inode` in `crates/shm/tests/remount.rs`. It first stood among the other tests, where its fork held one of their locks and made that test fail.
