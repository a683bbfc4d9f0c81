# Traffic Server's plugin took writes for fetches

**Found by** model testers of observing and of stock configs.

**Seen.** A `PUT` with `If-None-Match: *` reached the origin with no condition, and overwrote a document. A `POST` that the origin refused dropped every variant of the page. Under `serve_stale_s`, a write's 429 became 503.

**Cause.** Traffic Server looks up `PUT`, `POST` and `DELETE` in order to remove their copies, and the plugin began a fetch for whatever was looked up.

**Fix.** Only a method that is cached begins a fetch or gets a stand-in, and only `GET` and `HEAD` have their conditions limited. A write's copy is still judged, since Traffic Server's source showed two ways in which it can reach the writer: a 304, and a failure while the copy is no 200. A write that succeeds drops the older variants, which the removed copy may have hidden.

**Cost.** A successful write drops more variants than Traffic Server alone would. A write's `Cache-Status` says `bypass`.

**Tests.** `tests/caches/test_trafficserver_writes.py`.
