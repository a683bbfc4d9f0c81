# Traffic Server resumed a download from another version's stored ranges

**Found by** a model tester who checked a record of requests. 0.5.0 has it, and so does Traffic Server alone.

**How it showed.** With `cache_range_requests.so`, a file was purged and another reader fetched the new one. A reader with half of the old one sent `If-Range`, and got a 206 of the new.

**Cause.** That plugin takes `Range` off the request and stores each range as a page. So on a hit, or after a 304, nobody looked at `If-Range`.

**Fix.** A stored range that fails the reader's `If-Range` is withheld as a purged copy is: it is stale, lends no validator, and is no fallback. The origin judges the condition. Its whole page is not stored in the range's place.

**Cost.** Such a reader's download comes from the origin, and fails if that is down.

**Test.** `test_a_download_of_a_purged_version_is_not_resumed_from_the_new_ones_ranges` in `tests/caches/test_slices_trafficserver.py`.

**Rejected.** A forced miss that stores nothing. If the stored range were the older version, readers of the newer one would never replace it.
