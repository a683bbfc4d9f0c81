# An edge that was off at a restore on clocks that had gone back stays out

**Found by** the model that wrote the checks of restores, as a limit.

**Seen.** The intakes are restored with wall clocks from before the lost network's birth, while every edge is off. The new network's identity is then the earlier one, and the edges refuse it until their memory files are deleted. They serve nothing unchecked meanwhile.

**Tried.** A restarted edge that had not begun yet followed an earlier network if a confirmed intake introduced it. That passed this test. It failed `a_resumed_server_does_not_go_back_to_an_earlier_network`, where the edge served again within 132 ms on the leases of a network that had been replaced.

**No fix is possible** that does not trust wall clocks. Take an edge that remembers network B, and hears only network A, whose identity is earlier. In one history B is lost, and A was restored after it. In the other A is cut off and still at work, and B was restored after it, on clocks that were ahead.
The edge and A hold and hear the same in both. In the second, B's receipts would say `done` while the edge served on A's leases. Having A draw a later identity is worse, since B's intakes would then stop for good at the heal.

**Test.** `an_edge_that_is_off_when_a_network_is_born_on_clocks_that_went_back_stays_out` (a former expected failure).

**Since then.** That expected failure went with the design that it tested: see [coming back without a wipe](../coming-back-without-a-wipe.md). What is left has `known_issue_a_restore_on_clocks_that_went_back_…`.
