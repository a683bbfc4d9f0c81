# A cache that lost its module and was paused at once passed for down

**Found by** the model that fixed the watch on caches, by reading.

**Seen.** Receipts said `done` beside a paused cache that had served without the module.

**Cause.** Nothing accepted the agent's connection, just as under a manager whose cache is dead.

**Fix.** Before it counts a socket as idle, the agent looks for a stopped process that has it. Another user's files are hidden, so any stopped daemon of another user in the same network namespace counts.

**Cost.** Such a daemon beside a dead cache's open socket holds receipts until the cache is back.

**Test.** `test_one_that_loses_the_module_and_is_paused_between_two_looks_is_waited_for`.

**Limit.** The agent does not see a process in another PID namespace. [A cgroup's freezer](a-cache-that-its-cgroup-froze-passed-for-down.md) came later.
