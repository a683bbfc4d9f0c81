# An nginx shield labelled what it had made for one reader as a shared copy

**Found by** a model tester of clients and connectors.

**Seen.** A shield had `sub_filter __CSRF__ $cookie_csrf`. Each kind of child kept Alice's token, and gave it to Bob. So it went with `add_header`, `proxy_redirect` and `userid`.

**Cause.** The label spoke of the stored copy, but the child got what the filters had made of it. Only filters that assemble were noticed.

**Fix.** Such a reply counts as composed, so no child keeps it (`modules/nginx/tailoring.c`). It goes by what the config may read, and not by this reader's values, since a header that is empty for one reader may be due to the next.
A variable is the reader's unless it is known to be the reply's or the server's, or is a header that `Vary` names.

Switching those filters off for a child would have kept the hits. But a child without the same lines would then serve the bare template.

**Cost.** Each read of such a page goes to the shield, though not to the origin. `add_header X-Request-Id $request_id` on a shield is enough for that.

**Not changed.** A header in an `if` is missing from the copy that a child has kept for a reader who did not meet the `if`. Refusing those too would take the cache from every location with an `if` for `OPTIONS`. A header that a module such as Lua sets is not seen.
`test_a_header_that_an_if_adds_reaches_its_reader_after_another_has_read` shows the first, and is expected to fail. The second has no test.

**Tests.** The class `Tailoring` in `tests/caches/test_nginx_shield.py`. None covers XSLT, which was tried once outside the suite, or `image_filter`, which sets the same flag.

**Open, for want of time.** A model tester of caches declared a variable with `map` and overrode it with `set`. `may_be_readers` goes by the map alone, so a child keeps one reader's header for all.
`test_a_header_from_a_set_that_overrides_a_map_reaches_no_other_reader` is expected to fail.
