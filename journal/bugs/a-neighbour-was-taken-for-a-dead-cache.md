# A server with the same port on another address was taken for a dead cache

**Found by** a model tester of Varnish and nginx.

**How it showed.** Once the cache died it counted as unguarded, and no receipt was done.

**Cause.** The agent remembered ports without their addresses.

**Fix.** It remembers both. A listener counts if it has that address, or either is a wildcard that covers the other. The first attempt kept IPv4 and IPv6 apart, and a second tester showed that `done` was then false for a cache that came back on a dual-stack socket. The kernel does not list that option, so a neighbour on `[::]` is still taken for the cache.

**Cost.** The file of listeners has a longer line. One from 0.3.0 stands for its port on every address.

**Test.** `test_a_dead_cache_is_not_taken_for_a_neighbour_with_its_port` in `tests/caches/test_unguarded.py`, and those in `crates/agent/src/place.rs`.
