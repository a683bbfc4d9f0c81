# A manager's socket hid that Traffic Server had lost its plugin

**Found by** a model tester of Traffic Server. Beside a second cache, receipts said done while it served purged pages.

**Cause.** `traffic_manager` hands one socket to each server, and the agent took a named socket with no heartbeat for a frozen cache.

**Fix.** A frozen cache keeps [its lock](a-reload-without-the-module-went-unseen.md), and a new process has none. There is no further cost.

**Test.** `test_one_that_its_manager_starts_without_the_plugin_is_waited_for_beside_another`.
