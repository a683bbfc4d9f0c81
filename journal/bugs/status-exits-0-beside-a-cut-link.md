# `status` exited 0 for an empty intake whose link to its keeper was cut

**Found by** a model tester of the protocol.

**Seen.** An intake got an empty disk while that one link was cut. After 10 s `status` exited 0 for all three, so the keeper was replaced next. All 40 of the first one's requests left the history.

**Cause.** After 10 s, an intake that had never said what it holds counted as holding nothing. That was meant for a dead one. The protocol heard this one by a detour, which the history's questions do not take.

**Fix.** The wait has no end while the protocol hears that intake. An empty answer ends it, since 0.3.0 gives no other, and a rolling upgrade would stall.

**Cost.** An intake that starts beside a cut link exits 1 until the link is back, even with a whole disk. It takes purges meanwhile.

**Test.** `an_empty_intake_is_refilling_for_as_long_as_the_link_to_its_keeper_is_cut`. The tester's script waits for `status` with the link still cut, so it was also run as a copy that mends the link after 25 s.
That test went when questions learned to go round a cut link. No test now covers a keeper that runs and does not answer.
