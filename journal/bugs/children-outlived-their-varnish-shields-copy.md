# Children kept a page past its lifetime at their Varnish shield

**Found by** two model testers of clients and caches.

**Seen.** A shield's `vcl_deliver` removed `Age`, or gave browsers a longer `Cache-Control`. Or its `vcl_backend_response` did the latter, or took the ttl from a header that it then removed. A child kept a page of 2 s for a day.

**Cause.** Children knew a copy's age and lifetime only from headers, which VCL rewrites for browsers.

**Fix.** If the VCL sets a ttl or changes such a header, the label has the object's age and ttl. Each kind of child then has its copy expire no later.

| Weighed, and not built | Why not |
|---|---|
| Have children keep no such reply | Most VCLs remove `Age` or set a ttl |
| Put the headers back after `vcl_deliver` | No part of a module runs then, and it would miss `vcl_backend_response` |
| Shorten `Cache-Control` for children | Browsers would get that too |

**A wrong turn.** At first nginx then ignored `Age`, since `ngx_max` puts no brackets round its arguments. `test_a_page_lives_only_once_over_both_tiers` showed that.

**Another.** Children also set the true age against a `max-age` that was meant to count from delivery, and so kept no copy older than that. A model tester of caches found it.
The headers now give one expiry and the label another, and the earlier holds (`test_a_child_keeps_a_shields_copy_that_is_older_than_browsers_may_keep_it`).

**Cost.** A child's longer ttl or `proxy_cache_valid` gives way to such a shield's. The numbers use spare bits of the label. A child of 0.3.0 ignores them and then trusts no validator, so it fetches such a page whole from the shield where a 304 would do.

**Tests.** `test_a_page_expires_at_a_child_as_at_its_shield_whatever_browsers_are_told`, `test_a_child_learns_the_age_that_its_shield_hides_from_browsers`, and `a_copy_expires_when_its_shield_says_whatever_its_headers_do` in `crates/proxy`.
