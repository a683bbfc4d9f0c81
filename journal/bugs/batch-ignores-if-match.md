# A batch ignored `If-Match`

**Found by** a model tester of the clients.

**Seen.** `POST /v1/changes` with an outdated `If-Match` got 200, and overwrote another operator's change.

**Cause.** Only `/v1/publishers/ID` read the header.

**Fix.** The router refuses `If-Match` and `If-None-Match` on every other change, and points to `expect`. A batch can name many publishers, so the header has no one meaning there.

**Test.** `a_change_that_cannot_honour_a_condition_is_refused`.
