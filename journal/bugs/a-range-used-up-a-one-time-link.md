# A range used up a link that works once

**Found by** a model tester of the guards.

**How it showed.** A private file that was asked for with `Range: bytes=0-` reached the origin twice, and the reader got the second reply, a 410.

**Cause.** A miss fetched the whole page. If that could not be stored, the edge dropped it and asked again for the range.

**Fix.** A range that begins within the first MiB is cut from the whole reply. Any other range of a page that the edge lacks goes to the origin as it came. If the 206 shows that the page could be stored, the edge then fetches it for the cache.

**Not chosen.** Cutting every range from the whole reply would make a seek in a large private film take minutes.

**Cost.** Readers of late ranges of a new page share no fetch until the first 206 has come. The first early range of an unstored page gets a whole 200 if it has `If-Range`, or the reply has no length.

**Test.** `a_range_request_does_not_use_up_a_link_that_works_once`, `a_late_range_of_a_private_file_is_asked_for_once`, `a_late_range_of_a_public_file_brings_the_whole_into_the_cache` in `crates/proxy/tests/proxy/sharing.rs`.
