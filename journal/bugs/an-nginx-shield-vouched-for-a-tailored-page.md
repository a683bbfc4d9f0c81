# An nginx shield labelled what it had made for one reader as a shared copy

**Found by** a model tester of clients and connectors.

**Seen.** A shield had `sub_filter __CSRF__ $cookie_csrf`. Each kind of child kept Alice's token, and gave it to Bob. So it went with `add_header`, `proxy_redirect` and `userid`.

**Cause.** The label spoke of the stored copy, but the child got what the filters had made of it. Only filters that assemble were noticed.

**Fix.** Such a reply counts as composed, so no child keeps it (`modules/nginx/tailoring.c`). It goes by what the config may read, and not by this reader's values, since a header that is empty for one reader may be due to the next.
A variable is the reader's unless it is known to be the reply's or the server's, or is a header that `Vary` names.

Switching those filters off for a child would have kept the hits. But a child without the same lines would then serve the bare template.

**Cost.** Each read of such a page goes to the shield, though not to the origin. `add_header X-Request-Id $request_id` on a shield is enough for that.

**Tests.** The class `Tailoring` in `tests/caches/test_nginx_shield.py`. None covers XSLT, which was tried once outside the suite, or `image_filter`, which sets the same flag.

## What that missed

**Found by** model testers of caches, and by reading.

| Seen | Cause |
|---|---|
| A child kept one reader's header, if `set` had overridden a `map`'s variable | A map counted by its inputs alone |
| So it did with a header or body that Lua, njs or `more_set_headers` had made | Only nginx's own directives were known |
| A header in an `if` was missing from a copy that was kept for another reader | Only the block that the request had reached was looked at |

**Fix.** Two checks, since neither can do the other's work.

- Each line that is sent is compared with the stored ones. One that is neither there nor from a known directive makes the reply its reader's. A map's value is likewise compared with what the map gives.
- That cannot show what the next reader would get. So the module also watches the config being read (`modules/nginx/directives.c`), for `set`, for headers in an `if`, and for the filters of Lua and njs.

An `if` that tests only the URL or the method is the same for all readers of a copy. So one for `OPTIONS` or for fonts costs other pages nothing.

**Cost.** Children keep nothing from a location with a Lua or njs filter, even one that is the same for all, or with a header that another module adds. The shield still answers from its copy.

**What remains.** A script that runs before the filters, as by `access_by_lua`, may set a header or a map's variable for only some readers. Those never reach another reader, but a child that has kept a plain reply gives that to them too.
Only running the script for every possible reader could show it, or else refusing every location with a script. Another module's change to a body is not seen.
`test_a_header_that_an_early_script_sets_reaches_its_reader_after_a_guest_has_read` shows the first, and is expected to fail.

**Tests.** The classes `Tailoring` and `Scripts` in `tests/caches/test_nginx_shield.py`.
