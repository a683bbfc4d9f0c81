# An invalidated page came back after the journal's disk had refused writes

**Found by** a model tester of the built-in edge.

**How it showed.** A `POST` changed a page while `data` was read-only. After a restart, the old page was a hit.

**Cause.** A failed write was followed by one try to empty the journal on the same disk, whose failure was ignored.

**First attempt.** If the journal could not be emptied, the header of the file of copies was voided. That failed when neither file took a write, which is the usual case, since both are in `data` by default.

**Fix.** The next process now needs evidence that the journal is complete. In the same boot that is a note in `/dev/shm`, which a failed or hung write withdraws. After a reboot it is a mark that only a clean close writes. Without evidence, every earlier record gets an unknown age, so it is revalidated and never served stale. The journal's header keeps that doubt for later processes.

The same rule catches a `data` folder that is put back in the same boot, and a crash while the journal hangs.

**What no node can tell apart.** An edge stops cleanly, and the machine later reboots. In one history nothing ran in between. In the other an edge ran on disks that took no write from its start to its end, and relayed a `POST`. Both leave the same bytes. Revalidating after every planned reboot would cover it, but copies are promised to outlive those. `purges_hold_after_a_whole_run_on_read_only_disks_and_a_reboot` bounds the harm.

**Cost.** After a power cut each copy is revalidated once, and one with no validator is fetched again. No reader waits for a sync any more.

**Tests.** `read_only.rs` and `power_cuts.rs` in `crates/larkspur/tests/disk`.

**Afterwards.** A model tester of the fix found that a lifetime of over 68 years outlasted the unknown age. Lifetimes now end there.
