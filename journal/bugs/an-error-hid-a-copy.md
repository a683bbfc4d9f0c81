# An error for two readers cost an unconfirmed Varnish its copy

**Found** by a model tester of caches. With the agent away and the origin answering 503, a page that two readers asked for at once was fetched whole afterwards.

**Cause.** Varnish stores its own error for a second if readers are waiting. The next lookup refused that as the newest object, and gave it to the fetch as the one to revalidate. It has no validator.

**Fix.** While the gate is unconfirmed, a lookup passes over an error that it may not serve, so the fetch gets the copy behind it.
Storing no error would have queued the waiting readers one behind another, at an origin that is already failing.

**Test.** `test_an_origin_that_fails_two_readers_at_once_costs_no_body`.

**After a sweep too.** A model tester's record showed one 503 costing a copy that only a sweep had put in doubt, since the module took that for a soft purge. The gate now tells the two apart.
A publisher's own soft purge is left as it was, so that its readers still get the origin's error page. The test is `test_an_origin_that_fails_the_check_after_a_sweep_costs_no_body`.

**After any soft purge, in the end.** Turning the origin's error into one of Varnish's own was the wrong tool: it saved the copy only by losing the error page. The module now takes the old object away from the fetch until that ends,
so Varnish has nothing to replace. The error leaves a hit-for-miss marker with no stamp. A lookup that meets one goes on to the copy without waiting for other fetches, and drops any earlier marker.
So one rule covers every kind of doubt in every cache, and the gate need no longer tell a sweep from a purge. The tests are `test_an_error_from_the_origin_costs_no_soft_purged_copy` and
`test_readers_of_a_spared_copy_do_not_queue_and_their_errors_do_not_pile_up`.
