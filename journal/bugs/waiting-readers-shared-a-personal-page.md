# A child gave one reader's page to all who waited

**Found by** a model tester of shields.

**How it showed.** Five readers asked a Varnish or nginx child for a page that its shield assembles, and three got another's account.

**Cause.** A reply that a shield will not vouch for got a dead stamp. A dead copy still went to readers who came before its fetch began, a rule that is meant for copies which are merely too old.

**Fix.** Such a stamp has no date, so no waiting reader may have it, and `larkspur_fetch_may_store` tells the module. Varnish makes it hit-for-miss, which also ends the queue.

**Cost.** Each reader of such a page costs the shield a request.

**Test.** `a_reply_that_the_shield_would_not_share_goes_to_no_reader_that_waited` in `crates/shm/tests/shared`, and `test_a_page_that_the_shield_assembles_for_one_reader_goes_to_no_other` in `tests/caches/test_varnish_tiers.py`.
