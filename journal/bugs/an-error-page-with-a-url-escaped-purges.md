# An `error_page` with a whole URL hid a cache behind that no purge reached

**Found by** a model tester of clients.

**Seen.** nginx renamed a path for a guarded Varnish, which kept a 404. After the purge was done, readers were still redirected.

**Cause.** Such an `error_page` ends the upstream and redirects at once. One check skipped ended upstreams, and the other ran only in a rewrite phase.

**Fix.** The header filter checks the consumed reply behind any redirect, and answers 502 with the cause in the log.

**Cost.** None.

**Test.** `test_no_redirect_is_made_of_an_error_that_a_cache_behind_keeps_under_another_url`.
