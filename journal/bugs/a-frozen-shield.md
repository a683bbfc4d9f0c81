# Readers of a built-in edge hung on a frozen shield

**Found** by a model tester of shields. New readers joined a body that the shield had stopped sending, and were reset 30 s later.
With a timeout under 0.5 s, the shield was never passed over.

**Cause.** The shield was watched only until a reply's head came, and a timeout started no probe.

**Fix.** It is watched until the body ends, and a timeout starts a probe.

**A wrong turn.** At first a body was cut as soon as its shield failed a probe. A model tester of the fix found that this
reset the downloads that a stopping shield was finishing. The body must now be silent for 2 s as well, which
`tiers::a_shield_that_has_stopped_listening_may_finish_its_bodies` shows.

**Cost.** A shield is probed whenever a body pauses for 0.5 s.

**Test.** In `crates/proxy`: `tiers::a_shield_that_freezes_in_a_body_does_not_hold_up_the_pages_next_reader` and
`tiers::a_frozen_shield_is_passed_over_however_short_the_timeout`.
