# An nginx child sent a slow `POST` twice

**Found by** a model tester of the caches.

**Seen.** With the manual's lines for a shield, an order that took the origin 6 s was placed twice.

**Cause.** Every method went to the shield, and `error_page 502 504 = @origin` repeats a request, method and body too, after the shield's 5 s.

**Fix.** The module knows which locations send `$larkspur_demand`, and hands to their `@origin` whatever no shield should get, before any body is read: unsafe methods, requests that bypass the cache, and a child's own requests. So configs that are in use need no change. Where it cannot do that, as with `proxy_cache off`, it turns error pages off for an unsafe request. A `POST` therefore also no longer loses its scheme and address at a built-in shield.

The same redirect used up the request's one error page and forgot its status, so a dead shield took away the operator's 404 page. Both are now put back, unless `@origin` has inherited the `error_page` that leads to it.

Stopping the request once its variable is read was considered. By then nginx has begun to read the body, which `proxy_request_buffering off` cannot repeat.

**Cost.** The module mirrors the start of the proxy module's private settings. In a shield's location `proxy_cache_bypass` is worked out twice.

**Test.** `Routes` and `DeadShield` in `tests/caches/test_nginx_child.py`, which reads its lines from the manual.
