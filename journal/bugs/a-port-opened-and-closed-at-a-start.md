# A starting node opened its port, closed it and opened it again

**Found by** `test_a_dead_cache_holds_up_no_receipt_…` on a full machine. It saw a restarted intake listen, and its next connection was refused.

**Seen.** With `strace` adding 0.2 s to each `bind` and `listen`, an intake of 0.6.0 refused a request just after its port had been found open. With the fix it did not.
The failed run kept no log of the intake, so that this was its cause is inferred from the error.

**Cause.** The HTTP threads share a port. To learn that no other daemon has it, `workers::listen` first listened there alone, and closed that socket before the threads bound theirs.
A client that came in that moment was reset, and the next was refused. With port 0, another process could also take the port between the two. Built-in edges did the same.

**Fix.** The first socket only binds, which fails just the same beside a listener. It stays until the threads have theirs.

**Cost.** None.

**Test.** `the_first_client_to_find_the_workers_port_open_is_accepted`. The tests that wait for a port needed no change.
