# An intake that was resumed from a snapshot of its memory kept its vote

**Found by** a model that checked which of the manual's assumptions are needed.

**Seen.** In a script, such an intake and a peer that had been away made a majority at once. They took tokens on a table that lacked a confirmed change.

**Cause.** The process had no reason to doubt itself, and the peer had never seen it newer.

**Fix.** When the marker in `/dev/vmclock0` changes, the intake gives up its epoch and recovers as after a reboot.
The other signs of a freeze do not count. A time daemon gives those too, and with one intake down each would then stop all tokens.

**Cost.** After a live migration that intake takes no purge for up to about a second. If the majority needs it, the migration costs what a reboot does.

**What remains.** Without the marker, a resumed snapshot among peers that were away looks just like a pause among them.

**Tests.** `an_intake_that_is_resumed_from_a_snapshot_beside_a_peer_that_was_away_undoes_nothing`, `an_intake_that_is_only_migrated_is_soon_back_and_costs_no_sweep`, and `an_intake_recovers_again_when_the_hypervisor_says_that_it_was_moved_or_restored`. A file stands in for the page, and no real hypervisor was tried.
