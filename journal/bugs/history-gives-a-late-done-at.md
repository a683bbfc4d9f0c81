# A full history said that a purge took minutes

**Found by** a model tester of clients.

**Seen.** After other publishers had filled the history, a purge that was done after 49 ms was listed as done after 62 s.

**Cause.** The marks of being done were evicted like one heavy publisher's records, and the first that was left was taken for the purge's own.

**Fix.** The marks keep up to a quarter of the room, and a purge from before the last evicted mark gets no `done_at`. Thinning the marks would have given wrong times too.

**Cost.** Publishers have up to a quarter less room. An old purge can be `done` with no time.

**Test.** `a_purge_whose_time_of_being_done_was_evicted_does_not_get_a_later_one`.
