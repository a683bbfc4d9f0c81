# A brief process left its predecessor in the register

**Found** by a model tester of receipts, as a regression of [the rule for goodbyes](an-old-goodbye-ended-a-wait.md).

**How it showed.** An edge was killed, restarted, and stopped cleanly within half a second. A later change of origin waited for it for good, and the command named no city.

**Cause.** The register reads the live servers twice a second, and only that ended a predecessor. A process could come and go between two readings.

**Fix.** A goodbye comes with the time of that process's last ask. If that is as fresh as a reading would need, it ends the predecessors as a reading would. The command now names the cities that the register waits for.

**What is left.** A process that no intake heard ends nothing, so its killed predecessor is still waited for.

**Tests.** `a_killed_edge_is_not_waited_for_once_its_next_process_has_left_however_soon` in `reroutes.rs`, and `a_process_that_came_and_went_between_two_counts_ends_its_killed_predecessor`.
