# A page that was renamed in front of a guarded cache outlived its purge

**Found by** a model tester of the guarantees' assumptions. It had been an assumption, with a test that asserted the old page.

**Cause and fix.** As for [a changed host](no-purge-reached-varnish-behind-a-default-nginx.md). It holds for passes and 304s too. In nginx, a fragment or the text of an error may come by its own URL.

**Cost.** Rewrites, even those that drop a query, must move to the cache behind.

**Test.** `test_a_cached_page_that_is_renamed_in_front_is_refused_with_the_cause`.
