# An upgraded agent forgot where its cache listens

**Found by** a model tester of the clients' fixes. No release had it.

**How it showed.** An agent of 0.5.0 with `checkpoint = ""` held receipts, since its nginx had lost the module. After the upgrade, a receipt said `done` beside the old page.

**Cause.** The record of addresses had moved to a place that outlasts a reboot, and the new agent did not read the old one. The same went for an operator who set `listeners` with the upgrade.

**Fix.** At its start, the agent moves any entries from 0.5.0's place into its own record.

**Cost.** An agent that is taken back to 0.5.0 learns the addresses anew, as it did after each reboot.

**Test.** `test_with_no_checkpoint_it_is_waited_for_by_a_record_that_0_5_0_left_beside_the_gate` in `tests/caches/test_unguarded.py`.
