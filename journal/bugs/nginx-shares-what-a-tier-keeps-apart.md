# nginx shared across tiers what one tier keeps apart

**Found by** model testers of the caches and of shields.

**Seen.** Behind an nginx shield, an nginx child stored a page with `X-Accel-Expires: 0`, and gave Alice's account to Bob. An nginx shield mixed a built-in child's `http` with `https`, and its authorised readers with guests.

**Cause.** A shield labelled every reply as a known copy, stored or not. It passed on the headers that it had prepared for browsers, and knew nothing of its child's cache key.

**Fix.** The module now calls the rules that all caches share.

| As | It |
|---|---|
| A shield | Adds the child's partition to its key. Names a reply's keys only if it would store that reply, and reached it by no earlier fetch or error. Sends the origin's caching headers, and rounds `Age` up |
| A child | Sends what its key holds besides the URL. Stores nothing whose label lacks keys. Asks the origin if the shield has shared a reply that it would not store itself |

Two twins came to light. A file behind `X-Accel-Redirect` was kept by the child under the URL that checks permission, and a shield's `expires 1y` became the child's lifetime.

A model tester of this fix found two gaps. The child assumed that it sent the reader's own host and path, so a fixed `Host` still mixed pages. It now reads them from a draft of the request. And after a 304 it gave a lifetime from `proxy_cache_valid` in full, whatever the `Age`.

nginx decides whether to store a reply only after it has sent the headers, so `ngx_larkspur_would_store` works that out beforehand. Asking the origin for an unshared page must not count among the shield's `max_fails`, or one such page would take the shield out for all.

**Cost.** A child with a key of its own writes each request to a shield twice, and sends it once. A key such as `$scheme$host$request_uri` no longer shares a copy with the shield's own readers. Children do not keep what a shield serves by `X-Accel-Redirect`.

**Test.** `Sharing` in `tests/caches/test_nginx_child.py`.
