# The history said `done` while the receipt was open

**Found by** a model tester of the operator's tools.

**Seen.** nginx ran without the module and served the old page. The receipt said `done: false`, and the history "done after 29 ms".

**Cause.** The history followed the leases' positions. Only receipts added the wait for unguarded caches.

**Fix.** The history's positions rise only while a receipt would say `done`.

**Cost.** One receipt is worked out each time they rise.

**Test.** `test_a_dead_cache_holds_up_no_receipt_and_one_without_the_module_every_one`.
