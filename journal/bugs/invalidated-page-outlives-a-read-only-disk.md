# An invalidated page came back after the journal's disk had refused writes

**Found by** a model tester of the built-in edge.

**How it showed.** A `POST` changed a page while `data` was read-only. After a restart, the old page was a hit.

**Cause.** A failed write was followed by one try to empty the journal on the same disk, whose failure was ignored.

**Fix.** If the journal cannot be emptied, the header of the file of copies is voided. The edge tries both again until one works, and once more when it stops.

**Still open.** If neither file takes a write until the process ends, the next one finds the same bytes as after a crash at the moment of the fault, when the copies must be kept. The edge logs an error as it stops, and purges from intakes still hold. `known_issue_an_older_version_comes_back_if_no_disk_took_writes_until_the_stop` shows it.

**Cost.** The next start has an empty cache.

**Test.** `crates/larkspur/tests/disk/read_only.rs`.
