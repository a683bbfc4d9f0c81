# A purge made Varnish go back to an object that it had replaced

**Found by** a model tester of Varnish and nginx.

**How it showed.** After a forced miss and a purge of a tag that only the new version had, readers got the version before.

**Cause.** A forced miss leaves the old object behind the new, and the lookup went on to it.

**Fix.** Objects behind a refused one are never hits, and are dropped. A first attempt dropped them when the cache was merely unconfirmed, where the newer object may be an error that lasts a second.

**Cost.** None.

**Test.** `test_a_purge_uncovers_no_object_that_a_forced_miss_has_replaced` in `tests/caches/test_varnish.py`.
