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

## What the fix broke or missed

**Found by** a model tester of caches. These are open. Their tests are in the class `Detours`, and are expected to fail.

| Seen | Cause | Test |
|---|---|---|
| An uncached location loses the path in its `proxy_pass`. So `auth_request` asks for another page, and lets a guest in if that gives 200 | Every read now runs as `@origin`, and only the cache rules go along | `test_an_uncached_location_for_auth_request_asks_for_its_own_path` |
| It loses its `proxy_set_header` and `add_header` | The same | `test_an_uncached_location_keeps_its_lines_for_headers` |
| A stream under `proxy_buffering off` is buffered | The same | `test_an_unbuffered_location_passes_on_an_event_before_its_stream_ends` |
| Bob gets Alice's later slices, if their `ETag` is the same. Before the fix he got her whole body | Those subrequests begin in `@origin`, and `detour_of` finds no detour for them | `test_every_slice_goes_by_its_locations_rules` |
| With the shield dead, a background update never replaces a copy under the location's own key | The same, so it is stored under another key | `test_a_background_update_lands_under_its_locations_key_while_the_shield_is_dead` |
| `@origin`'s own `proxy_cache_valid` loses to the server's | The first location's replaces it, even if that was only inherited | `test_the_origin_locations_own_lifetime_holds_over_the_servers` |
