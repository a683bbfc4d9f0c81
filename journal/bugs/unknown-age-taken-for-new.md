# A frame of unknown age was taken for a new one

**Found by** the outside checker, once, in `intakes_change_in_split`. Model testers of the protocol, the record and the caches then found the cause and four ways into it.

**How it showed.** After a heal, edges dropped bodies that they had fetched seconds after the purge, where one 304 would have done. It took an intake that was added or restarted during
the split, or an edge or agent that restarted in it. Nothing stale was served.

**Cause.** `StreamClock::age` was zero for a frame whose epoch's clock had not been heard of. Zero dated the frame on arrival, and also made it fresh, so it was pushed on to nodes that trusted the push.
A guard for repairs asked the old clock, and so passed everything when there was none. Intakes had no guard.

**Fix.** The age is an `Option`. A frame of unknown age is fresh only if it came by push, on intakes too. An edge does not take its purges until a grant has told the clock, or has vouched for the frame without
knowing it either. The exception is a push to an edge whose lease is under 2 s old, so that a new intake's first purges are not held up. Taking every push, as first planned, would not do: after a heal peers push on frames of up to 2 s.

**Cost.** An edge that has just started takes purges only from its first grant on. It serves nothing unchecked before that.

**Tests.** In `crates/protocol/tests/scripted`: `a_cut_off_intake_does_not_push_on_the_old_frames_of_an_epoch_that_it_has_not_heard_of`, `a_server_that_resumes_in_a_split_takes_no_late_purge_before_it_knows_the_clock`
and `an_intake_that_was_added_in_a_split_has_its_late_purges_dated`.
