# Varnish panicked after a VCL was discarded

**Found by** a model tester of the clients' fixes. No release had it.

**How it showed.** A VCL with a shield ended failed fetches with `std.rollback(bereq)`. After that VCL was discarded, the next misses crashed the child, which emptied the cache.

**Cause.** A rollback parks the module's task in its thread until the next call. The task held a reference to the picked backend, and the thread's next fetch released that after the VCL had freed it.

**Fix.** The reference is a state of its own, which Varnish ends with the fetch or at the rollback. A parked task owns nothing of Varnish's.

**Cost.** A rollback in `vcl_backend_fetch`, between the shield and the origin, forgets the pick, so the director takes another turn.

**Test.** `test_a_fetch_that_ended_with_a_rollback_keeps_nothing_of_a_vcl_that_is_discarded` in `tests/caches/test_directors_varnish.py`.

**Rejected.** Releasing the reference at each reply would have left a rollback in `vcl_backend_fetch`, which the test has too.
