# Trying `proxy_no_cache` early replaced a location's `$1`

**Found by** a model developer, reading the trial.

**Seen.** A child had `proxy_set_header Captured $1` above its demand, and a `map` with a pattern in `proxy_no_cache`. A request with a long header got 500, and nginx logged `no buffer space in script copy`.

**Cause.** nginx measures its request, and then writes it. The demand is worked out between the two, and the map's pattern replaced `$1` with a reader's header. So there was more to write than nginx had measured.

**Fix.** A trial has captures of its own. It costs one small allocation.

**Test.** `test_trying_a_rule_early_leaves_the_locations_captures_as_they_were`.
