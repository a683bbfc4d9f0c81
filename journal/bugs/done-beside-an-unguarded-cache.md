# `done` was false once an unguarded cache's agent stopped, or if the cache shared it

**Found by** a model tester of Varnish and nginx.

**How it showed.** nginx lost its module, and served a purged page after `done`.

**Cause.** The agent said goodbye whatever its cache did, and intakes forgot a silent server. One cache that attended hid any other.

**Fix.** An agent that knows its cache to be unguarded says no goodbye, and intakes do not forget it for silence. It first waits 5 s, since a Varnish that is stopping listens for a moment after it leaves the gate. An agent that
has never seen a cache still says goodbye, or every cache in another network namespace would hold receipts each time it was stopped. While one cache attends, the agent looks at the others' places once a second.

Two parts were mended later: [an intake that restarts](restarted-intake-forgets-an-unguarded-cache.md), and [a cache that moves](a-cache-moved-as-it-lost-the-module.md).

**Cost.** Receipts wait until such a server is mended or revoked.

**Test.** `test_a_cache_that_loses_the_module_is_waited_for_beside_another_and_after_sigterm` in `tests/caches/test_unguarded.py`, and `an_unguarded_cache_is_not_forgotten_for_being_silent` in `crates/protocol/tests/scripted`.
