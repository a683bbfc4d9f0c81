# A refresh in `vcl_hit` looped behind a shield

**Found by** a model tester of caches.

`vcl_hit` purged the object and restarted. As a shield's child, Varnish answered 503 after `max_restarts`.

**Cause.** Each miss got the shield's copy, which is a hit to VCL, and so was purged again.

**Fix.** A request that has had a hit under some hash, and then misses under the same, skips the shield. That is remembered across `std.rollback` too.
A twin was found by reading: an unconfirmed Varnish took its own revalidation of an expired copy for the module's, and made that a hit too.

**Cost.** One request to the origin, which the VCL asked for.

**Test.** `test_vcl_that_drops_its_hit_and_restarts_gets_the_origins_page`. The twin has none.
