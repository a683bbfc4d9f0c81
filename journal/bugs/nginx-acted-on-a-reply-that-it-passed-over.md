# nginx acted on an old reply that it passed over

**Found by** reading. A Larkspur cache behind nginx got a renamed URL, and had a 404 that no purge of the reader's URL could reach. `proxy_next_upstream` then chose another
server's page for good. A location with no cache also judged a consumed reply only after the redirect, when its `larkspur_url` was gone.

**Cause.** Replies were judged in three places, of which two came after nginx had used them.

**Fix.** Each is judged once, as it is parsed, and the verdict stays with the upstream. nginx has no hook there unless the location has a cache, so the module adds its two marks to nginx's table
of upstream headers. Wrapping the content handler would have missed a reply that came within the same call.

**Cost.** On such a renamed URL, an error from the cache behind now gives 502 and not a stale copy.

**Test.** `test_so_is_one_that_nginx_passes_over_…` and `test_a_consumed_reply_obeys_…`.
