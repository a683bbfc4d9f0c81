# An edge with no `data` hung a change of origin after a crash

**Found by** a model tester of the fixes to origin leases.

**Seen.** It was back at once at the same address, and its last process was still waited for.

**Cause.** It had nowhere to keep a lock or a lineage.

**Fix.** It keeps both in a private folder in `/dev/shm`, which a clean stop removes.

**What remains.** After a power cut it has no proof, and looks like a second server with the same keys and address. That takes `node give-up`.

**Tests.** `a_crashed_edge_with_no_data_folder_…`.
