# A cache that was given up served a purged page when it started again

**Seen.** A model tester of operators' tools stopped an agent and its nginx, gave the server up, and got `done` for a hard purge. Both started again in a split, the origin failed, and nginx fell back on the purged page.

**Cause.** Only the built-in edge dropped its origin lease after 8 s off. An agent's lease is in the gate, which outlives both processes.

**Fix.** Whoever opens or attends an unconfirmed gate ends its origin lease if no cache has beaten there for 8 s. That covers a cache that starts without its agent. The model had the rule already, as `LongStopEndsBorrowing`.

**Cost.** A cache that is off for 8 s in a split serves nothing stale until its agent has renewed the lease.

**Test.** `test_a_cache_that_was_given_up_serves_nothing_stale_when_it_starts_again`.
