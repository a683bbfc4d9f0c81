# A URL that was added after `try_shield` did not purge the shield

**Found by** a model tester of Varnish and nginx.

**How it showed.** After a purge of that URL, the child refilled from the shield's old copy.

**Cause.** The demand had been written already.

**Fix.** `larkspur_fetch_url` voids the demand, and Varnish writes a new one.

**Cost.** None.

**Test.** `test_a_url_that_is_added_after_try_shield_purges_the_shield_too` in `tests/caches/test_varnish_tiers.py`.
