# A cached `POST` got 412 after a soft purge

**Found by** a model tester of caches.

**Seen.** The reader had sent no condition.

**Cause.** The module added the copy's `If-None-Match`, whose match is a 412 for any method but `GET` and `HEAD`. Varnish had the twin.

**Fix.** nginx sends no validator with another method, and Varnish none with a body. A 412 to the copy's own validator still ends a soft-purged copy, so it cannot repeat.

**Cost.** Such a reply is fetched whole.

**Test.** `test_a_cached_post_is_fetched_whole_after_a_soft_purge`.
