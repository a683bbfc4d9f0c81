# A hold was shown after it had ended

**Seen.** The test of the packages stopped Varnish, started it without the module, waited for `receipts_held`, and then got `done` with one server pending. A model tester's record had three receipts that were `done` with servers pending.

**Cause.** A Varnish that is stopping still listens for a moment after its workers have gone, so its agent reports it as unguarded. Any later ask ends that hold. But the status and a receipt's counts went by the last ask with an `About`,
which comes a few times a second. So they named a hold that had ended, and the test took that for the new one, before the agent had seen the new Varnish. The tester's three were not traced, and may be the same.

**Fix.** The ask that ends a hold also clears it from the status. **Test.** `nobody_is_named_as_holding_receipts_once_they_go_on`.
