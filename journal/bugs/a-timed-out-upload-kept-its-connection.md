# An upload that timed out kept its origin connection for good

**Found** by a model tester of clients. 560 large uploads to an origin that read nothing used up all of an edge's 512 files, and
another publisher's reads timed out.

**Cause.** The request gave up its place at the timeout, but hyper's task stayed in its write. A live kernel answers window probes
for ever, and uploads had no `TCP_USER_TIMEOUT`.

**Fix.** That is now `origin_timeout_ms` for them. The upload itself keeps its publisher's place until the connection lets go of
it, which also covers a reader who hangs up and an origin that answers early.

**Cost.** An origin that answers first, and then leaves a large upload unread for `origin_timeout_ms`, is cut off even if it is still sending.

**Test.** `an_upload_that_its_origin_never_reads_holds_its_place_until_its_connection_ends` in `crates/proxy`.
