# With the manual's shield lines, an nginx child gave one site's pages to another's readers

**Found by** a model tester of clients and connectors.

**Seen.** One nginx had two servers, each with its own upstream, under the default key. With the manual's lines, `shop.example/` got the home page of `news.example` as a hit. With the shield down, so did another publisher's site.

**Cause.** The default key tells sites apart only by `$proxy_host`, and the lines make that `shields` for all. The module then gave the same key to `@origin`. A key that spells out `$proxy_host` had the same flaw.

**Fix.** Such a key gains the host and `@origin`'s upstream (`modules/nginx/cache_rules.c`). If `@origin` chooses its upstream by a variable or an `if`, that cannot be known beforehand, so the request goes straight there, and the log says why.

**Cost.** Such a child fills its cache anew after the upgrade, and its hosts no longer share a copy. One that chooses its upstream uses no shield until it has a `proxy_cache_key`.

**Not changed.** A shield whose own key lacks the host mixes hosts for its children, as it does for its own readers.
`test_a_shield_whose_key_lacks_the_host_keeps_its_childrens_hosts_apart` shows it for both kinds of child, and is expected to fail.

**Tests.** The class `Upstreams` in `tests/caches/test_nginx_child.py`.
