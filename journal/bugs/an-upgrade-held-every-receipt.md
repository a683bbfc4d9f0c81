# In an upgrade from 0.2.0, a cache that had yet to restart held every receipt

**Found by** a model tester of the operator's tools.

**Seen.** Between an agent's restart and its cache's, the server was `cache_unguarded`, though it revalidated every read.

**Cause.** That release's modules never attend, and cannot open the new gate. The agent took them for no module.

**Fix.** Such a cache keeps the old gate mapped, and the kernel refuses a lease on a file that is in use. The agent keeps a link to that file, and while it is refused the server is `cache_down`, for which no receipt waits.

**Cost.** A cache that has had no read since it started has not mapped the gate, and still holds receipts.

**Test.** `agents_know_of_a_cache_for_as_long_as_it_has_the_old_gate`.
