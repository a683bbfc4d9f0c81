# An upgrade with an intake down stopped all purges

A model tester of the operator's tools upgraded four of five intakes from 0.2.0. They waited for the fifth for good.

**Cause.** Logs of that release count no writes, and a count of zero means an empty disk, which founds no era.

**Fix.** A log with no such record counts as sound if it has frames of its own. As on 0.2.0, an old copy of one cannot be told from a restart.

**Test.** `a_log_from_before_writes_were_counted_is_not_taken_for_an_empty_disk`, on a log that 0.2.0 wrote.
