# One client's unfinished uploads had every miss refused

**Found by** a model tester of the guards.

**How it showed.** 2,900 `POST`s that sent a byte every 10 s had an edge answer 503 to the misses of all publishers.

**Cause.** The room for waiting was shared out by publisher, and a reader chooses the host.

**Fix.** Uploads that wait for their readers may hold a third of that room, and of the requests to origins. Beyond that, the longest wait on the heaviest connection of the heaviest address gets 503.

**Cost.** With default settings, an edge carries about 400 to 600 large uploads that are slower than their origin. One publisher could have half as many again before.

**Test.** `one_connections_unfinished_uploads_leave_room_for_misses_and_for_anothers_upload` in `crates/proxy/tests/proxy/uploads.rs`.
