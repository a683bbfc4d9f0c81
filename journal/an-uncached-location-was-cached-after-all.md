# An nginx child's uncached location was cached by its shield, or by `@origin`

**Found by** a model tester of clients and connectors.

**Seen.** `location /account` had `proxy_cache off` or `proxy_buffering off`, and the manual's shield lines. Bob got Alice's page, from the shield while that was well, and from the child's own cache while it was dead.
Under the default key, `proxy_cache_bypass` also no longer refreshed a copy.

**Cause.** A location with no cache was never diverted, since it may only have inherited the demand. And `@origin` went by its own rules alone. So it also lost a `proxy_cache_bypass`, `proxy_no_cache`, `proxy_cache_valid` or `proxy_cache_key` that only the first location had.

**Fix.** A read in such a location goes straight to `@origin`, if some cached location has the same upstream for a shield. The detour carries the first location's settings, and `@origin` keeps apart and withholds whatever those would (`modules/nginx/cache_rules.c`).

**Cost.** Those reads all reach the origin. Where the two locations have different keys, `@origin` fills its cache anew.

**Not changed.** An uncached location whose upstream is a variable, or is no cached location's shield, cannot be told from one with a backend of its own. It is still a plain reader of that upstream.
So Bob gets Alice's page if the shield stores it. `test_an_uncached_location_shares_no_page_if_a_variable_names_its_shield` and `test_an_uncached_location_shares_no_page_if_no_cached_one_has_its_shield` are expected to fail.

**Tests.** The class `OwnRules` in `tests/caches/test_nginx_child.py`.
