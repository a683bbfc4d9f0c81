# After a restore, the history mixed up two networks' purges at one position

**Found by** model testers of the operator's tools and of the core.

**Seen.** After a restore with the history, 30 of 30 old IDs got 404 once the new network had reached their positions, as did some new IDs just after their 200. Old purges took the new ones' `done_at`.
If a former intake's clock had been fast, a new purge was listed as `done` while a cut-off edge served the old page.

**Cause.** A restored network uses the same positions. A look-up by ID took the first intake's latest record at that position, and checked the ID only afterwards. Marks of what was done were told apart by wall time alone.

**Fix.** Marks are kept under an owner that names their network. A look-up asks an intake for its next earlier record until the ID verifies, and goes on to the others if none does. Naming the network inside a row would have had each search open every row of the other network.

**Cost.** A round trip for each later network that has a purge of that publisher in that place. The networks of releases up to 0.3.0 have no name, so two of those are still told apart by time.

**Tests.** `each_network_has_its_own_purge_and_time_of_being_done_at_one_position` and `ids_from_before_and_after_a_restore_with_the_history_are_both_found`.
