# A URL that `vcl_miss` changed hid the one that was looked up

**Found by** a model tester of clients and caches.

**Seen.** VCL stripped a tracking query for the lookup, and put it back in `vcl_miss`. After a hard purge of the plain URL, one Varnish sent validators and took a 304 for the purged body. A child refilled from its shield's old copy, after `done`.

**Cause.** The lookup handed the fetch only the URL as sent. The fetch took the rewritten one from its own request, which was as `vcl_miss` had left it.

**Fix.** The lookup hands both over. A rollback frees the request's workspace, so the module writes them to the request that is restored, and moves the workspace's mark past them.

**Cost.** A miss whose URL was rewritten takes that much more workspace. `std.rollback(req)` in `vcl_miss` or `vcl_hit` frees none, and fails the request if the header does not fit.

**Tests.** `test_a_url_that_vcl_miss_puts_back_revives_no_purged_body` and `test_a_purge_of_the_url_that_a_child_looked_up_reaches_its_shield`.

**A forced miss.** A model tester of caches found that a child still got its shield's purged copy under `req.hash_always_miss`. The lookup's filter noted the URL in a step that Varnish then skips.
A first fix noted it in `guard_lookup`, which missed a URL that is set in `vcl_hash`. The filter now notes it in its last step, which every lookup has.
The test is `test_a_purge_of_the_url_of_a_childs_forced_miss_reaches_its_shield`.
