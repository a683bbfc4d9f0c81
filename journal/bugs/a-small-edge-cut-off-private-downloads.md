# A small edge cut off paused private downloads

**Found by** a model tester of the edge's fixes. No release had it.

**How it showed.** Of 300 paused downloads at an edge of 64 MiB, 16 got 200 and then broke off. Release 0.5.0 gave 503 to those that it had no room for.

**Cause.** A reply took its room among slow transfers only 250 ms after its head. The room could be full by then, or have shrunk for lack of memory.

**A failed attempt.** A reply of over 1 MiB took that room before its head was sent, or got 503. But quick readers then held the room too, and a model tester saw 21 of 74 prompt downloads broken off by newcomers.

**Fix.** Such a reply gets 503 if it could not pause now, or would leave its publisher under a thirty-second of its fetches. It holds no room until it pauses, and then overdraws the room if need be.

**Cost.** Downloads from many addresses that begin together and then pause can hold 31 parts in 32 of a publisher's fetches, and not three quarters. While paused ones fill the room, a prompt one gets 503 too. A tester saw most of 20 simultaneous misses refused beside 96 paused downloads, which `known_issue_a_crowds_paused_downloads_…` shows.

**What remains.** One address still loses what it pauses beyond a third of the room, or it could lock a publisher out. At their heads, its downloads look the same whether they will pause or not. Replies of no stated length can still break off.

**Tests.** `a_long_private_download_is_refused_…`, `downloads_that_wait_for_their_origin_…` and the expected failure `known_issue_many_downloads_of_one_address_…`, in `crates/proxy/tests/proxy/uploads.rs`.
