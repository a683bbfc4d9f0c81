# With the manual's shield lines, an nginx child gave one site's pages to another's readers

**Found by** a model tester of clients and connectors.

**Seen.** One nginx had two servers, each with its own upstream, under the default key. With the manual's lines, `shop.example/` got the home page of `news.example` as a hit. With the shield down, so did another publisher's site.

**Cause.** The default key tells sites apart only by `$proxy_host`, and the lines make that `shields` for all. The module then gave the same key to `@origin`. A key that spells out `$proxy_host` had the same flaw.

**Fix.** Such a key gains the host and `@origin`'s upstream (`modules/nginx/cache_rules.c`). If `@origin` chooses its upstream by a variable or an `if`, that cannot be known beforehand, so the request goes straight there, and the log says why.

**Cost.** Such a child fills its cache anew after the upgrade, and its hosts no longer share a copy. One that chooses its upstream uses no shield until it has a `proxy_cache_key`.

**A twin.** A shield whose own key lacks the host mixed hosts for its children, as it does for its own readers. A child leaves the host out of its partition, since any shield was taken to go by it.
Such a shield now adds the host to the key of a child's lookup (`modules/nginx/children.c`). It finds out by making the key with another host, since a URL or an upstream's name may hold the real one.
Its children then share no copy with its own readers, which costs one more fetch and file for each page that both read.

Sharing the copy whenever the same host had filled it was weighed. A host would then have copies under two keys, and a purge of the newer could uncover the older.

**Tests.** The class `Upstreams` in `tests/caches/test_nginx_child.py`, and `Hosts` in `test_nginx_shield.py`.
