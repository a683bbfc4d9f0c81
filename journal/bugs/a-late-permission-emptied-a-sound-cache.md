# A late permission emptied a sound cache

**Found by** a model tester of [the sweep for unguarded caches](stamps-outlived-time-without-the-module.md), which brought it.

**Seen.** At a boot with no package, nginx got its permission 3 s after it had started. It lost every copy.

**Cause.** A module that cannot open the gate cannot attend, so the agent took it for none.

**Fix.** Such a module binds an abstract Unix socket that is named after each listening socket's inode. The agent does not sweep for a socket that has one, and says that the cache cannot open the gate. Receipts wait as before.

Asking the cache's `/readyz` would fail on ports with TLS or the PROXY protocol. A longer grace would let a cache without its module keep untrue stamps for that long.

**Cost.** A process that is shut out lists its open files twice a second. Any local user can bind such a name, and so prevent the sweep, though not the wait.

**Test.** `test_a_permission_that_comes_late_at_a_boot_costs_no_copy`.
