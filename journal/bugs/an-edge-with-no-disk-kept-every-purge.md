# An edge with no disk kept every purge

**Found by** a model tester of the built-in edge.

**How it showed.** After some pages with changing tags, an edge of 64 MiB grew with each purge in the network, to 210 MiB.

**Cause.** A full group in the gate's index opens the ledger. Only an edge with a disk fitted the gate's quota to `memory_mib`.

**Fix.** An edge with no disk gives the index a third of its memory at most, and the ledger a thirty-second.

**Cost.** A copy with a key that the index had no room for is fetched again once the ledger has turned over. At the default size that takes about six million purges.

**Test.** `an_edge_with_no_disk_keeps_its_record_of_purges_small` in `crates/proxy/tests/proxy/memory.rs`.
