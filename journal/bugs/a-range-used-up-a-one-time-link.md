# A range used up a link that works once

**Found by** a model tester of the guards.

**How it showed.** A private file that was asked for with `Range: bytes=0-` reached the origin twice, and the reader got the second reply, a 410.

**Cause.** A miss fetched the whole page. If that could not be stored, the edge dropped it and asked again for the range.

**Fix.** The whole reply answers a range that begins in its first MiB, and `If-Range` is judged if the origin offers ranges. For a later part, the edge reads on for 250 ms and then asks for the range too. It keeps reading, and uses whichever gives the part first. A reply that cannot be cut is kept for 2 s, and sent whole if the second request fails.

**What remains.** The origin can still see two requests. A link that works once fails if its reply cannot be cut and its refusal takes over 2 s.

**An attempt that was undone.** Late ranges of unknown pages went to the origin as they came. A model tester found that their readers then shared no fetch and passed the shield's copy by. Worse, a partial 200 or a 404 for one reader's range was stored as the page. The same could already happen to a URL marked as unshared, and is now refused there too. That attempt also answered early resumes with the whole file.

**Cost.** The bytes before the part are read and dropped, and a late part of a private file comes up to 250 ms later.

**Test.** `a_range_request_does_not_use_up_a_link_that_works_once` in `crates/proxy/tests/proxy/ranges.rs`, and the six tests after it.
