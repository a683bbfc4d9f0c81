# A resumed download killed an nginx worker

**Found by** a model tester of the caches.

**Seen.** With an `error_page` for 412, a failed `If-Match` on a soft-purged or unconfirmed copy ended the worker with signal 11.

**Cause.** After sending a copy for a 304, nginx writes to `r->cache`, which a filter's redirect has cleared. The fault is nginx's, but the module turns revalidation on in configs that had it off.

**Fix.** The module has nginx send a renewed copy by the path for stale ones, which touches nothing afterwards, and writes the new lifetime itself beforehand. That covers every filter. A 304 that may not be stored no longer extends a copy's life either.

Putting `r->cache` back after the filter was considered. It is wrong where the error page is itself fetched, since that has a cache of its own.

**Cost.** None.

**Test.** `test_a_renewed_copy_may_lead_to_an_error_page`, and `test_a_304_gives_a_copy_a_new_life` for the lifetime.
