# A small edge cut off paused private downloads

**Open.** Found by a model tester of the edge's fixes. No release had it.

**How it showed.** Of 300 paused downloads at an edge of 64 MiB, 16 got 200 and then broke off. Release 0.5.0 gave 503 to those that it had no room for.

**Cause.** A reply took its room among slow transfers only 250 ms after its head. The room could be full by then, or have shrunk for lack of memory.

**The attempt.** A reply of over 1 MiB took that room before its head was sent, or got 503. But quick readers then held the room too, and a model tester saw 21 of 74 prompt downloads broken off by newcomers. That is worse, so it was undone.

**Test.** The expected failure `known_issue_a_paused_private_download_is_cut_off_if_memory_runs_short`.
