# A ttl from VCL was lived once in each tier

**Found by** a model tester of clients and caches.

**Seen.** With `set beresp.ttl = 6s` on both tiers, readers got a page 10.5 s old.

**Cause.** Varnish counts an assigned ttl from now, whatever `Age` says.

**Fix.** When a fetch ends, a child takes the age of a shared reply off a ttl that VCL has changed, as nginx does for `proxy_cache_valid`. No filter runs after a 304, so no earlier moment covers both kinds of reply. It leaves 0.1 s, so that readers who waited need not queue.

**Cost.** A child with a shorter ttl than its shield asks it up to ten times a second for a copy that is older than that. A ttl that VCL works out from the stated one loses the age twice, and an `Age` from the origin counts too.

**Test.** `test_a_ttl_that_vcl_sets_is_not_lived_once_in_each_tier`.

**What remains.** A model tester of caches found that the grace after such a ttl is still lived once in each tier, since the age comes off the ttl alone.
`test_a_grace_after_a_ttl_that_vcl_sets_is_not_lived_once_in_each_tier` is expected to fail.
