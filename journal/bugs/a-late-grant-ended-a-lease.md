# A late grant ended a lease

**Found** by a model tester of the core, with late duplicates under load.

**How it showed.** A grant came again after the intakes had restarted. The edge then gave up its lease for a moment, and logged that it had been frozen. Nothing stale was served.

**Cause.** A reading from another epoch begins the estimate of a stream's clock again, so the late one set it back by its delay. The next true reading looked like a leap.

**Fix.** A reading from an earlier epoch counts only if it was asked for after the last one came. Refusing all such readings would stop the estimate for good if old disks took the epochs back.

**Cost.** None.

**Test.** `grants_that_come_again_after_the_intakes_have_restarted_end_no_lease`, in `crates/protocol/tests/scripted`.
