# Two clocks that raced in turn ended a wait early

**Found by** `chaos` seed 3001831, in the simulator's audit.

**How it showed.** Two of three intakes' clocks raced within 10 s, but not together, and `done` came 0.9 s before a paused edge's lease ended.

**Cause.** A wait ended when the intake's own clock and one peer's had each shown all of it. A short race on each was enough.

**Fix.** No stretch of a peer's clock counts for more than the local clock allows for the same stretch. So two clocks must race at the same moment, to within a round trip, which is also all that the checker excuses.

The model checker's copy of the rule was not changed with it, and their runs in lockstep showed that. The copy now has the rule too.

**Cost.** Nothing with sound clocks. A wait is longer if the two clocks are slow in turn.

**Test.** `two_clocks_that_race_in_turn_cannot_end_the_wait_for_a_cut_off_server`, in `crates/protocol/tests/scripted`.
