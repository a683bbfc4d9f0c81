# In nginx, a redirect from the cache behind escaped purges

**Found by** a model tester of the modules. nginx renamed a URL for a guarded Varnish, which kept the origin's `X-Accel-Redirect`. After `done`, readers still got the old file.

**Cause.** The refusal was in a header filter. No filter sees a reply that a redirect or `error_page` consumes.

**Fix.** `stacked.c` also judges such a reply, in the first rewrite phase after the redirect.

**What is left.** Where there is no `proxy_cache`, that check ignores `larkspur_url`, since nginx has left the location by then.

**Test.** `test_a_reply_that_nginx_consumes_is_refused_if_it_was_renamed`.
