# `larkspur purge --wait` exited 2 for a saved purge

**Found** by a model tester of clients. The intake died while the command waited for its receipt.

**Cause.** That error took the way of all others.

**Fix.** It exits 1, which means saved but not known to be done.

**Cost.** None.

**Test.** `a_purge_that_is_saved_but_gets_no_receipt_exits_1` in `crates/larkspur/tests/publishing/command.rs`.
