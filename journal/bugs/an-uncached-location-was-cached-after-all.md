# An nginx child's uncached location was cached by its shield, or by `@origin`

**Found by** a model tester of clients and connectors.

**Seen.** `location /account` had `proxy_cache off` or `proxy_buffering off`, and the manual's shield lines. Bob got Alice's page, from the shield while that was well, and from the child's own cache while it was dead.
Under the default key, `proxy_cache_bypass` also no longer refreshed a copy.

**Cause.** A location with no cache was never diverted, since it may only have inherited the demand. And `@origin` went by its own rules alone. So it also lost a `proxy_cache_bypass`, `proxy_no_cache`, `proxy_cache_valid` or `proxy_cache_key` that only the first location had.

**Fix, in part.** The detour carries the first location's settings, and `@origin` keeps apart and withholds whatever those would (`modules/nginx/cache_rules.c`). A location with no cache notes its detour ahead, since the module does not see its upstream fail. An unbuffered location's demand has the shield share its reply with nobody.

**Cost.** Unbuffered reads all reach the origin, and a shield that buffers may store a copy of each that nobody reads. Where the two locations have different keys, `@origin` fills its cache anew.

**The rest of the fix.** A read with no cache stays in its location, and sends a demand of its own kind (`modules/nginx/uncached.c`). That names no purge, so every shield meets it at once, even one that is behind.
It has a random partition, so the shield finds no copy, and a flag, so it stores none. That also keeps a member's 200 from a guest's `auth_request`. A `proxy_cache` variable that is off now goes this way too, and keeps its path.
The module wraps the reply's parser when nginx asks for the demand, since such a location makes no lookup. A reply needs no label, as the upstream may be no shield.
So a refusal is known by its status, with a stated end and no label. The read then goes to `@origin`. An `auth_request` fails with 500 instead, since `@origin` would ask for another path.
At first the read stayed in HTTP/1.0. Varnish then gave no label for a body that was still arriving, yet might state its length, so the origin's own 403 was now and then taken for a refusal.

**Its cost.** Every such read reaches the origin. It is refused while the agent of either tier has never run since the boot. A shield of 0.3.0 still stores the page. The child refuses a reply that is labelled as such a copy, and asks `@origin` or fails. It takes a page that such a shield has composed, as before.
A backend that is no shield gets the demand if its location's own lines send it, or a variable names the upstream.

**Tests.** The class `OwnRules` in `tests/caches/test_nginx_child.py`, all of `test_nginx_uncached.py`, and `a_shield_uses_and_stores_no_copy_for_a_read_that_its_child_does_not_cache`.

## What the first fix broke or missed

It sent every read of an uncached or unbuffered location straight to `@origin`. A model tester of caches found these. Their tests are in the class `Detours`.

| Seen | Cause | Test |
|---|---|---|
| An uncached location loses the path in its `proxy_pass`. So `auth_request` asks for another page, and lets a guest in if that gives 200 | Every read ran as `@origin`, and only the cache rules go along | `test_an_uncached_location_for_auth_request_asks_for_its_own_path` |
| It loses its `proxy_set_header` and `add_header` | The same | `test_an_uncached_location_keeps_its_lines_for_headers` |
| A stream under `proxy_buffering off` is buffered | The same | `test_an_unbuffered_location_passes_on_an_event_before_its_stream_ends` |
| Bob gets Alice's later slices, if their `ETag` is the same. Before the fix he got her whole body | Those subrequests begin in `@origin`, and `detour_of` finds no detour for them | `test_every_slice_goes_by_its_locations_rules` |
| With the shield dead, a background update never replaces a copy under the location's own key | The same, so it is stored under another key | `test_a_background_update_lands_under_its_locations_key_while_the_shield_is_dead` |
| `@origin`'s own `proxy_cache_valid` loses to the server's | The first location's replaces it, even if that was only inherited | `test_the_origin_locations_own_lifetime_holds_over_the_servers` |

**Fix.** For the first three, those reads stay in their location again, which reopened the bug above for `proxy_cache off` until it had a demand. For the next two, a slice or a background update takes its parent's detour, and each request keeps its own. For the last, an inherited lifetime is not carried along, and of two locations' own the shorter holds.

**Not changed.** A read that does go to `@origin`, for a bypass or a failed shield, still loses the first location's other lines.

## What the demand broke

**Found by** a model tester of caches.

| Seen | Cause | Fix |
|---|---|---|
| A built-in shield asked the origin for the whole file, for each range | It took the read for a miss, and only declined to store it | It passes the read |
| An origin's 503 that a Varnish shield had piped became 502, or was asked for again | Any 503 with no label counted as a refusal, since an nginx whose agent has never run had no name | A refusal must show that a cache made it, and such an nginx gives `-` for its name |
| Each reply that was refused from a shield of 0.3.0 counted among its `max_fails`, so all locations shunned it | It was handled as a refusal by the shield | It counts against no server |

**Not changed.** A Varnish or nginx shield of 0.3.0 labels even a `private` reply as a copy, and never as the child's own. So each such read goes on to `@origin`, or gets 502, and `auth_request` 500, until that shield is upgraded.
Taking a label of age zero was weighed. It would let a reader who joins another's fetch have that reader's page.
