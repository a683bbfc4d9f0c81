# A new disk could not vouch for a quiet stream

**Found by** a model tester of relays.

**Seen.** One intake took no purges for a day, and another got a new disk. New servers near that one answered 503 for good.

**Cause.** The new disk gave the quiet stream up, and so had no link for its last frame. A new server takes that frame on a peer's word, and only a link can prove it.

**Fix.** An intake copies and stores each stream's last link, as one of the [endings](../what-has-ended.md). Networks of 0.6.0 may have lost it everywhere, so a server also gives up a frame for which vouches have had no link for 3 s. It empties its cache, and skips that frame.

**Cost.** In that last case a new server is ready 3 s later.

**Test.** `a_new_disk_copies_a_quiet_streams_last_frame_and_keeps_it` and `a_new_server_is_confirmed_by_an_intake_that_cannot_name_that_frame`.
