# Readers of a changed page waited for a slow disk

**Found by** a model tester of the built-in edge.

**How it showed.** With syncs of 1.5 s, each reader of a changed page waited 1.5 s for a reply that had already come.

**Cause.** The reply was held until the old record's revocation was synced, so that no power cut could undo it.

**Fix.** The reply waits only until the kernel has the write, which is enough for a crash. A journal that was not closed puts the earlier records in doubt after a reboot.

**Cost.** After a power cut each copy is revalidated once.

**Test.** `no_reader_waits_for_a_sync_…` and `after_a_power_cut_…` in `crates/larkspur/tests/disk/power_cuts.rs`.
