# A new publisher got a former one's receipts

**Found** by a model tester of guards. Under a reused ID, the former publisher's purge gave 200, without its keys.

**Cause.** The receipt treated a former publisher's record as a missing one, which is no reason to refuse.

**Fix.** `Caller::shown` checks the tenure with the scope, for receipts and the history alike. If the record has expired or is
out of reach, the ID still gives a receipt with no keys. To sign the tenure into IDs would end that, but would void those
already issued.

**Cost.** None.

**Test.** `a_new_publisher_gets_no_receipt_of_a_former_one_with_its_id` in `crates/intake/tests/daemon/scopes.rs`.

**Later.** The tenure is now in the ID's MAC, unless it is zero, so the receipt needs no record. Only publishers under a reused ID
lose the receipts of earlier purges, once. The history still finds those by their old IDs, since the record shows the tenure.
The test is `a_former_publishers_purge_has_no_receipt_even_with_no_record`.
