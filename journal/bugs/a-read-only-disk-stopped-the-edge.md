# An edge would not start on a read-only disk

**Found by** a model tester of the built-in edge.

**How it showed.** With `data` remounted read-only, the edge exited with `cannot remove …/disk-journal`.

**Cause.** An edge that runs without its disk must keep a later process from trusting the records. Removing the journal was its only way.

**Fix.** Failing that, it removes the file of copies, or else withdraws the note in `/dev/shm` that vouches for the journal.

**Cost.** Once the disk is repaired, its copies are fetched or revalidated again.

**Test.** `an_edge_starts_on_read_only_disks_…` in `crates/larkspur/tests/disk/read_only.rs`.
