# A stale range went out as the whole file

**Found by** a model tester of Traffic Server.

**Seen.** Under `cache_range_requests` and `--serve-stale-s`, a range that stood in for a 503 had status 200.

**Cause.** That plugin stores a range as 200, and changes it back only if the origin said nothing, 206 or 304.

**Fix.** The delivery knows that the copy is being sent, and gives it 206.

**Cost.** None.

**Test.** `test_a_stored_range_stands_in_as_a_range`.
