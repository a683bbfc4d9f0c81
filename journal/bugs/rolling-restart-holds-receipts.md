# A rolling restart held every receipt for 9 s

**Found by** a model tester of the core.

**Seen.** After two of three intakes were restarted in turn, as the manual says, a wait took 8.6 s with no server down.

**Cause.** A new process did not know whom its predecessor had answered, and so settled nothing until every lease had run out.

**Fix.** An intake that stops with no leaseholder writes those processes to `history/succession.json`. The next waits only for them, if it recovers in the very next epoch and one of them
is still running. An old file fails that test, and older releases ignore it. A stop of 0.3.0, or within 9 s of a start that had no such file, leaves none.

The tester's script restarted intakes 3 s into a new network, which now waits 8.7 s at its birth in any case. It was rerun with 10 s there: 0.06 s, against 8.4 s in 0.3.0.

**Test.** `a_rolling_restart_delays_no_receipt`, and the two beside it for when a successor must still wait.
