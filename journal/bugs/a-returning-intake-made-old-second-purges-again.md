# A returning intake made old second purges again

**Found by** a model tester of aged networks.

**Seen.** An intake stopped while an `again_after_s` waited, and returned after the logs' retention. The purge took effect a third time, and followers got `flush`.

**Cause.** The memo of the repeat lay in frames that the intake gave up, so the request still waited. A second sweep that had been called off came again likewise.

**Fix.** Before it makes any repeat, an intake copies the spans in which its peers know every request to be finished. See [what has ended](../what-has-ended.md).

**Cost.** After a start, its repeats wait a round trip, or 3 s beside an intake of 0.6.0.

**Test.** `an_intake_that_returns_after_the_logs_have_passed_makes_no_repeat_again_and_waits_for_no_dead_peer`, `sweeps_that_were_called_off_in_an_intakes_absence_stay_so`, and `lab/model/src/repeats/endings.rs`.
