# An invalid `CDN-Cache-Control` overrode `no-store`

**Found by** a model tester, with `Max-Age=600` and `max-age=600, &&`.

**Cause.** The field was read by the parser of `Cache-Control`. RFC 9213 makes it a dictionary, to be ignored whole if it does not parse. The same parser refused valid parameters and inner lists,
and the check that all four caches share missed `no-store=?1`.

**Fix.** The `sfv` crate parses it in both places. Two cases are stricter than the RFC, which a cache may always be: a malformed line that mentions a prohibition keeps the reply out, as does a known directive with a value of the wrong type.

**Tests.** `a_cdn_cache_control_counts_only_if_it_is_a_structured_field`, and `test_a_malformed_cdn_cache_control_still_forbids` for the three caches.
