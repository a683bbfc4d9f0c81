# Relays that waited for each other

A change to the edges' start moved their random numbers, and a scripted test of a region that is back through one far city then failed. It failed for two seeds of six:
one chunk never came, and after 25 s every edge emptied its cache.

**Cause.** The city with the way out had once passed over its upstream for that chunk. It then tried each other site in turn. Those all relied on it, and all answered that they awaited the chunk,
so each cost a whole wait before the upstream would have been asked again. Why the upstream was passed over the first time was not traced.

**Fix.** After each wait for another source that comes to nothing, the upstreams have another turn. The test then passed for ten seeds of ten. It costs nothing.

**Test.** `a_region_that_is_back_only_through_a_far_city_reads_up_the_routes`.
