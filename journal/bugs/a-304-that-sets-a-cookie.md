# A 304 that could not be stored sent a purged body

**Found** by a model tester of the built-in edge. A page was purged during its revalidation. The 304 set a cookie, and its reader
got the purged body.

**Cause.** Only replies that could be shared were put to the gate.

**Fix.** A 304 for a copy that a purge has overtaken is void, and its readers start over. The first attempt fetched the whole page
within the same fetch, which the purge had overtaken as well, and so cost a third request.

**Cost.** None.

**Test.** In `crates/proxy`: `revalidation::a_304_that_cannot_be_stored_does_not_send_a_body_that_was_purged_meanwhile`.
