# An edge that was given up started again on its old lease

**Found by** a model tester of the fixes to origin leases.

**Seen.** A dead edge was given up, and a change of origin was done. It then started in a split, and served the former origin's page.

**Cause.** It borrowed its last process's lease, for which the intakes no longer waited.

**Fix.** A cut-off edge cannot hear of a give-up, but it can tell how long it was off. It borrows only within 8 s of its last sign of life, and a give-up takes effect only after 10 s.

**Cost.** Each `node give-up` takes 10 s. An edge that stays down for longer than 8 s in a split answers 503.

**Tests.** `an_edge_that_was_given_up_…` and `a_server_that_was_off_for_long_…`. The model breaks without `LongStopEndsBorrowing`.
