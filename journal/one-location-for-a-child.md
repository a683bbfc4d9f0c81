# Varnish and nginx as children, and nothing else

**The problem.** A Varnish or nginx shield ran an operator's config a second time. To make two runs equal one, the modules read VCL and nginx's private
settings, and model testers still showed wrong pages in every round: ten scripts against 0.4.0. So only the built-in edge is a shield now, and both modules
refuse a demand with 501. This entry is about what is left: how a child asks.

## nginx

A child had two locations: one for the shield, and `@origin` behind an `error_page`. So its config also ran twice, and differently. The module carried the first
location's key, bypasses and lifetimes over to the second, and still lost its `proxy_set_header` and its path in `proxy_pass`.

| Option | C that it needs | Verdict |
|---|---|---|
| Keep the two locations | 780 lines in `shields`, `cache_rules`, `demand` and `uncached`, with the layout of the proxy module's private settings | The shield gets another request than the origin would, by design |
| A directive in the location, and run its handler again after a failure | Not built | nginx ends a failed upstream by finalising the request, and has no hook between that and the error page |
| A directive in the origin's `upstream`, whose balancer gives the shield the first try | 339 lines | Chosen |

nginx makes the request before it chooses a server, and sends the same bytes to each that it tries. So the shield gets what the origin would, by construction, and a failure is
nginx's own "next server". The directive also says which backend the shield stands in for, so no other reaches it. Stale fallbacks needed no code, since nginx uses them after the last try.

What that took, from nginx's source:

- The first try has its own copy of the settings, for timeouts, TLS and `next_upstream`. The real ones come back before the reply is judged.
- The try is taken out of `upstream_states`. Otherwise `$upstream_status` reads `502, 200`, and a `map` on it goes another way than with no shield.
- The first draft found its state through the request's context. An internal redirect clears that before the peer is freed, so the state is now the peer's own `data`.

**`$larkspur_demand` is gone, so an old config fails `nginx -t`.** Keeping it as a demand that is always refused would have sent each read through `@origin`, without the first
location's `proxy_no_cache`. That would share pages silently.

### Conditions that go by the reader

A shield stores a reply before the child's `proxy_no_cache` has judged it. If the condition went by `User-Agent` or an address, the shield would give that reply to others.

| Option | Verdict |
|---|---|
| Read every `map`'s branches, and keep copies apart by their inputs | 180 lines that depend on the map module's private layout |
| Keep copies apart by the variables that a trial run has read | Misses a branch that is taken only once there is a reply |
| Skip the shield unless a condition is settled by the request, or names only the reply's variables | Chosen. A harmless `map` on a reply's header loses the shield |

## Varnish

`try_shield` already sent the origin's `bereq`. It now does nothing unless `bereq.backend` is the origin that it was told of. The origin is put back as soon as the shield has
replied: before, a `return (retry)` to a backend that VCL had chosen went to the first one.

A copy's life was fitted to the shield's by four rules, one of which read the VCL. Now the object is backdated by the time for which the shield held it, after VCL has run.
Varnish has no hook after VCL for a 304, so there the old object's ttl stands for VCL's verdict. Without that, a child with a ttl of 4 s would renew its page from the shield's copy for an hour.

## Result

The modules went from 5,933 lines of C to 3,956 by this change. `tests/caches/test_children.py` has the children's cases.
