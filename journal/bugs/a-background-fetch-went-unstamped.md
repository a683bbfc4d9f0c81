# A background fetch that the include did not foresee held every receipt

**Found by** a model tester of clients and caches.

**Seen.** On Varnish 7.7, with `beresp.ttl = 0.1s`, one read in some hundred thousand made the server count as unguarded.

**Cause.** The include prepared a hit's fetch only if `obj.ttl <= 0s`. Varnish rounds otherwise, and began one while that was still a tenth of a microsecond. Its object had no stamp.

**Fix.** The module's filter sees whether the lookup found a fresh object, and prepares a fetch whenever it did not. A margin on `obj.ttl` would still have been a guess.

**Cost.** One more call into the module for each hit. The module and `larkspur.vcl` must be replaced together.

**Test.** `test_a_hit_that_begins_a_fetch_while_its_object_has_a_ttl_is_no_fault`. It stands in for the rounding by giving the object a new ttl in `vcl_hit`.
