# A range used up a link that works once

**Found by** a model tester of the guards.

**How it showed.** A private file that was asked for with `Range: bytes=0-` reached the origin twice, and the reader got the second reply, a 410.

**Cause.** A miss fetched the whole page. If that could not be stored, the edge dropped it and asked again for the range.

**Fix.** The whole reply answers `bytes=0-`. So it does any range that begins in the first MiB, if it has a length and there is no `If-Range`.

**Still open.** Any other range is still asked for twice. To cut a late one from the whole reply could take minutes.

**An attempt that was undone.** Late ranges of unknown pages went to the origin as they came. A model tester found that their readers then shared no fetch and passed the shield's copy by. Worse, a partial 200 or a 404 for one reader's range was stored as the page. The same could already happen to a URL marked as unshared, and is now refused there too. That attempt also answered early resumes with the whole file.

**Cost.** Up to 1 MiB is read and dropped.

**Test.** `a_range_request_does_not_use_up_a_link_that_works_once` in `crates/proxy/tests/proxy/sharing.rs`, and the four tests after it.
