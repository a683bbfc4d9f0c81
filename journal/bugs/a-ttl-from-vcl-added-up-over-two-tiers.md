# A ttl from VCL was lived once in each tier

**Found by** a model tester of clients and caches.

**Seen.** With `set beresp.ttl = 6s` on both tiers, readers got a page 10.5 s old.

**Cause.** Varnish counts an assigned ttl from now, whatever `Age` says.

**Fix.** When a fetch ends, a child takes the age of a shared reply off a ttl that VCL has changed, as nginx does for `proxy_cache_valid`. No filter runs after a 304, so no earlier moment covers both kinds of reply. It leaves 0.1 s, so that readers who waited need not queue.

**Cost.** A child with a shorter ttl than its shield asks it up to ten times a second for a copy that is older than that. An `Age` from the origin counts too.

**Test.** `test_a_ttl_that_vcl_sets_is_not_lived_once_in_each_tier`.

**The grace too.** A model tester of caches found that the grace after such a ttl was still lived once in each tier, since the age came off the ttl alone. With a ttl of 1 s and a grace of 4 s, a page was 8 s old.
What the ttl cannot give up now comes off the grace. So if a copy is older than the child's ttl and grace together, its readers wait for the shield.
The test is `test_a_grace_after_a_ttl_that_vcl_sets_is_not_lived_once_in_each_tier`.
Its first form read the lifetime on the fetch's own reply, which may come before the fetch ends, and so failed with the fix too. It now reads a later one.

**A derived ttl.** A model reader of that change saw that a ttl made of `beresp.ttl`, which has the age off already, lost it again, and now lost grace too. That cost only fetches from the shield.
The child reads its VCL, and takes nothing off if each ttl that it sets adds to `beresp.ttl` or takes off `beresp.age`. At run time the two kinds look the same, so a VCL that has both still loses the age twice.
The test is `test_a_ttl_that_vcl_makes_of_the_stated_one_loses_the_age_only_once`.
