# nginx dropped a `PURGE`'s header with an underscore

**Found by** a model tester of clients.

**Seen.** `PURGE /` with `Surrogate_Key: shop` got 200 and purged only the home page. Other edges answer 400.

**Cause.** nginx discards such names as it parses, before any module sees the method.

**Fix.** In a server with `larkspur_purge_location` the module has nginx keep them, and itself drops them from all but purges, by nginx's rule. It does that again before an error page, since a request that nginx refuses early skips the first phase. Asking operators for `underscores_in_headers on` would have passed such headers to origins too.

**Cost.** With that directive anywhere, each request's header names are read once more. A header that comes before `Host` is still dropped if the port's default server lacks the directive.

**Test.** `test_an_intake_gets_a_header_that_nginx_would_drop_and_an_origin_does_not`.
