# A sender with no token slowed everyone's purges

**Found by** a model tester of access.

**Seen.** 1,000 requests a second, each with 4 KiB of gzip and no token, made others' purges take over 1 s.

**Cause.** A refused request's small body was discarded by reading it as any other, which inflated it to 4 MiB. So was that of a publisher over its rate.

**Fix.** A body that is skipped is not decoded.

**Test.** `a_body_that_is_skipped_is_not_inflated`.
