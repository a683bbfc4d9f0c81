# One reader's 403 removed the copy that an unconfirmed cache could fall back on

**Found by** a model tester of guards.

**Seen.** After a crawler's 403 at an unconfirmed nginx, other readers got the origin's later 503 despite serve-stale.

**Cause.** The shared policy took every status but a failure for the page.

**Fix.** `displaces` is the one rule. A denial ends a copy only if a purge has matched that, or if readers would go on getting it unasked. Other 4xx but 404 and 410 end none.

**Cost.** If the first reader after a soft purge is denied, the copy still goes. No cache can tell that from a page that was withdrawn from all, as by a bucket that says 403 for a deleted file.

**Test.** `test_one_readers_refusal_costs_no_other_the_copy`, and for a withdrawn page `test_a_page_that_is_soft_purged_and_then_denied_does_not_come_back`.
