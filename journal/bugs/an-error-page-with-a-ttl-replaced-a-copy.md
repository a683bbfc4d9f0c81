# An error page with a ttl replaced a soft-purged copy in Varnish

**Found by** a model tester of caches.

**Seen.** With a ttl in `vcl_backend_error`, readers got 503 despite serve-stale.

**Cause.** Varnish notes the old object before that subroutine, and kills it afterwards if the error has a ttl. No hook comes in between.

**Fix.** The module hides the object and retries. That retry sends nothing, and returns to the same error with the same `bereq.retries`.

**Cost.** The log shows one more backend transaction. It does not work with `max_retries=0`.

**Test.** `test_an_error_page_with_a_ttl_leaves_the_copy`.
