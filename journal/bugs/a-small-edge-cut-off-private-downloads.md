# A small edge cut off paused private downloads

**Found by** a model tester of the edge's fixes. No release had it.

**How it showed.** Of 300 paused downloads at an edge of 64 MiB, 16 got 200 and then broke off. Release 0.5.0 gave 503 to those that it had no room for.

**Cause.** A reply took its room among slow transfers only 250 ms after its head. The room could be full by then, or have shrunk for lack of memory.

**Fix.** A reply of over 1 MiB takes that room before its head is sent, and keeps it. If there is none, its reader gets 503.

**Cost.** Such a reply holds the room even if its reader is quick. One with no length can still be cut off when the room is full.

**Test.** `a_long_private_download_is_refused_before_its_head_…` in `crates/proxy/tests/proxy/uploads.rs`.
