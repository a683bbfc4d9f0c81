# A Varnish that went back to the older module was called frozen

**Found** by a model tester of the fix for frozen caches. After a VCL with the new module was tried and discarded, `/readyz`
stayed 503 while Varnish served.

**Cause.** The older module holds the lock but never beats, so the new one's last beat aged.

**Fix.** Whoever leaves clears the beat.

**Cost.** A frozen cache is unnoticed if another on its agent leaves.

**Test.** `a_cache_that_has_left_is_not_taken_for_frozen` in `crates/shm/tests/shared/readers.rs`.
