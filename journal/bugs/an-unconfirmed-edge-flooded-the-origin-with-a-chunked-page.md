# An unconfirmed edge flooded the origin with a chunked page

**Found by** a model tester of shields.

**Seen.** 800 reads of a page whose body took 1.5 s cost the origin 555 requests, where 20 a second are promised.

**Cause.** A reader spent its patience on a body that it could never have, and then fetched alone.

**Fix.** A reader waits only for a body that the gate would let it have, and has its whole patience for each.

**Test.** `unconfirmed_readers_share_a_fetch_of_their_own_and_wait_for_no_earlier_body`.
