# nginx missed every purge once a script had changed `Host`

**Found by** a model tester of stock configs.

**Seen.** After `ngx.req.set_header("Host", …)`, the receipt was `done` and the old page stayed a hit.

**Cause.** The module read the host at the lookup, believing that nginx cannot change it.

**Fix.** It notes `Host` and `X-Forwarded-Host` as a request arrives, and names each URL under both the sent and the present values. The check of a Larkspur cache behind uses both too.

**Cost.** One small allocation for each request. A config that sends the changed host to a Larkspur cache behind now gets 502, as one with `proxy_set_header` does.

**Tests.** `test_a_purge_reaches_the_host_that_was_sent_…` and `test_no_cache_behind_is_asked_…` in `tests/caches/test_nginx_scripts.py`.
