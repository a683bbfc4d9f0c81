# A precondition let any reader force a fetch

**Found by** a model tester of the guards.

**How it showed.** 200 reads of a fresh page with `If-Match: *` cost the origin 200 requests, past the shield and the throttle.

**Cause.** A read with `If-Match` or `If-Unmodified-Since` bypassed the cache.

**Fix.** It is a read like any other. A copy that fails the precondition gives 412, and on a miss the origin gets the header and judges it. To ignore it could join parts of two versions, and to forward it when it fails would still force fetches.

**Cost.** A reader who has learned a newer `ETag` elsewhere gets 412 until the copy expires or is purged.

**Test.** `a_precondition_sends_no_read_past_a_fresh_copy`, `a_download_that_resumes_under_a_precondition_gets_no_part_of_another_version` in `crates/proxy/tests/proxy/sharing.rs`.
