# A trailer for CDNs kept no page private at the built-in edge

**Found by** a model tester of shields.

**Seen.** A chunked page ended with `Edge-Control: no-store`, or the like. Another reader got it as a hit.

**Cause.** The edge and the modules each had a list of the trailers that matter, and each lacked names of the other's.

**Fix.** All four caches use `marks::governs_caching`.

**Cost.** The modules now also refuse a page with `Vary`, `Set-Cookie`, `Expires`, `Age`, `Pragma` or `Content-Encoding` in a trailer, as the manual always said. A copy that was
stored before has no trace of its trailer, so the changelog asks for a purge.

**Test.** `a_trailer_that_was_meant_for_another_cdn_keeps_the_page_private_too`.
