# A shield mixed what an nginx child kept apart by cache zone

**Found by** a model tester of clients and connectors.

**Seen.** A child had a zone for `http` and one for `https`. Readers of the second got the first's redirect, which looped, and the child kept it. So it went with `proxy_cache $device`.

**Cause.** The demand's partition was made of the cache key alone.

**Fix.** The zone's name joins it, if the locations that ask a shield have several zones, or name one by a variable (`modules/nginx/demand.c`).

**Cost.** Such a child shares a shield's copy only with children whose zone has the same name, even if its zones hold different URLs.

**Test.** `test_a_shield_keeps_apart_what_the_childs_zones_do`.
