# `std.rollback` undid Varnish's guard

**Found by** a model tester of Varnish and nginx.

**How it showed.** A hard-purged body came back by a 304, and then every receipt was held.

**Cause.** A rollback frees a module's state, and restores the validators that it had removed.

**Fix.** The fetch's state outlives a rollback, and headers are removed from the request that it restores too. A lead was true as well: `std.rollback(req)` in `vcl_miss` lost the header that marks a guarded lookup, so the module now leaves one in what is restored.

**Cost.** One allocation for each fetch.

**Test.** `test_a_rollback_neither_revives_a_purged_body_nor_is_a_fault` in `tests/caches/test_varnish.py`.

**In `vcl_hit` too.** There a rollback made each hit a 503, since the delivery no longer knew that the lookup had been guarded. Trusting any stamped object would have been shorter, but a rollback in `vcl_hash`
takes the filter off a lookup whose hash is salted. So the request's state now outlasts a rollback after the lookup, as the fetch's does. `test_a_rollback_that_takes_the_filter_off_a_lookup_lets_no_hit_through` keeps the other case refused.
