# A small edge cut off paused private downloads

**Found by** a model tester of the edge's fixes. No release had it.

**How it showed.** Of 300 paused downloads at an edge of 64 MiB, 16 got 200 and then broke off. Release 0.5.0 gave 503 to those that it had no room for.

**Cause.** A reply took its room among slow transfers only 250 ms after its head. The room could be full by then, or have shrunk for lack of memory.

**A failed attempt.** A reply of over 1 MiB took that room before its head was sent, or got 503. But quick readers then held the room too, and a model tester saw 21 of 74 prompt downloads broken off by newcomers.

**A second attempt.** It held no room until it paused, and then overdrew. One address still lost what it paused beyond a third of the room, and a crowd could hold 31 parts in 32 of a publisher's fetches.

**Fix.** The first attempt lacked only one thing. Such a reply takes its room before its head, or gets 503, and no newcomer displaces it.

**Cost.** Prompt downloads count too. With 30 fetches, a crowd gets 11 at once, where it got 14. One address gets about a third of all fetches.

**What remains.** Replies of no stated length can still break off. To reserve room for those would limit every dynamic page.

**Tests.** `an_address_that_begins_many_downloads_…` and `a_crowds_paused_downloads_…`, in `crates/proxy/tests/proxy/uploads.rs`. Both were expected failures.
