# After going back to observing, nginx's readers waited for seconds

**Found by** a model tester of the pilot.

**Seen.** With `proxy_cache_lock`, a busy page that enforcing would not store had a fifteenth of its throughput, and a quarter of its reads took 2 to 5 s.

**Cause.** An observing cache stored such a reply with a dead stamp. Once the host had been enforced, it then refused that copy. So readers took the lock in turn.

**Fix.** Only a host that was never enforced stores it. nginx lifts the lock from a page that the module keeps out in every mode.

**Cost.** None.

**Test.** `only_a_host_that_was_never_enforced_stores_what_enforcing_would_not`.
