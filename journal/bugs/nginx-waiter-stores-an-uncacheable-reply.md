# nginx stored an uncacheable reply for a reader who had waited

**Found by** a model tester of the caches.

**Seen.** With `proxy_cache_lock`, two readers asked for a purged page whose new reply had no lifetime. The second one's reply was stored for what was left of the purged copy's hour, and later readers got that reader's account.

**Cause.** A waiting reader looks again with the same `ngx_http_cache_t`, which still held the refused file's lifetime. nginx takes any lifetime there for one that the reply has named.

**Fix.** `take_lifetime` clears it wherever a request goes on to another reply: after a wait, before a revalidation, and before the next server of an upstream, where a shield's refused reply could leave one. It costs nothing.

**Test.** `test_a_reader_who_waited_behind_a_purged_copy_stores_no_reply_for_what_was_left_of_its_life`, for all four of nginx's caches.
