# Traffic Server compressed each slice by itself

**Found by** a model tester of Traffic Server, as a lead. Traffic Server alone does the same.

**How it showed.** With `slice.so` and a global `compress.so`, a reader who took gzip got a 200 with only the first slice, and then a closed connection. Later readers got no reply.

**Cause.** `cache_range_requests` takes `Range` off the request and makes a 200 of the reply, so `compress` took each slice for a page. Its length then did not match its `Content-Range`.

**Fix.** Once a slice's head is known, and has no coding, the plugin takes `Accept-Encoding` off that slice's request. The lookup and the origin have had it by then.

**Cost.** Sliced files are compressed only if the origin does it. Slices that were stored compressed stay so until they expire or are purged.

**Test.** `test_no_slice_is_compressed_by_itself` in `tests/caches/test_slices_trafficserver.py`.

**Left as it is.** Without `slice.so`, `compress` still packs a range that `cache_range_requests` stores, as in Traffic Server alone. That body unpacks to the right bytes.
