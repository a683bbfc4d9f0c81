# A restore loses the changes since its backup

**Why it cannot be fixed in full.** Take two networks with the same backup. In one, a token is then revoked. Both lose every disk, and are restored. The new intakes have the same files and hear the same in both, so they must treat the token alike.

**What bounds the harm.** A restored network takes no purge until an operator has repeated the changes and approved it. `a_token_that_was_revoked_after_the_backup_never_works_though_no_edge_is_left` shows that.

**What could be fixed.** A server that runs on holds later origins and hosts, so the approval could list them. Intakes have no way to read a table from a server, and a stolen one could show any. That was not built.

**Test.** `a_restore_loses_a_later_change_that_an_edge_holds` (a former expected failure).

**Since then.** What that expected failure showed has been mended, and the test is `a_restore_that_is_approved_at_once_loses_no_change_that_an_edge_holds`.
