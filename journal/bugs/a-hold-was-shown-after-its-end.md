# A hold was shown after it had ended

**Seen.** The test of the packages stopped Varnish, started it without the module, waited for `receipts_held`, and then got `done` with one server pending. A model tester's record had three receipts that were `done` with servers pending.

**Cause.** A Varnish that is stopping still listens for a moment after its workers have gone, so its agent reports it as unguarded. Any later ask ends that hold. But the status and a receipt's counts went by the last ask with an `About`,
which comes a few times a second. So they named a hold that had ended, and the test took that for the new one, before the agent had seen the new Varnish. The tester's three were not traced, and may be the same.

**Fix.** The ask that ends a hold also clears it from the status. **Test.** `nobody_is_named_as_holding_receipts_once_they_go_on`.

**A second cause.** The tester's check showed one more after that fix, under a bound of 2 s. By the code, a new intake counted the servers that it had yet to hear as pending, even when the publisher's own bound had made the receipt `done`.
They now count as barred. That change has no test of its own.
