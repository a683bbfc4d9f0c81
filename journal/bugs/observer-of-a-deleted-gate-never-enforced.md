# An observer in a container never began to enforce

**Found by** a model tester of stock configs.

**Seen.** The gate's folder was made again while a container had the old one mounted. The new agent enforced, and receipts called the server `barred`. Its cache passed its health check, and served purged pages with no end.

**Cause.** A cache keeps its old file if it can open no other, which is safe because the lease there runs out. Observing needs no lease.

**Fix.** Each look for a new file notes whether the path still leads to the old one, and whether that has a link. If not, the cache enforces.

**Cost.** Deleting the gate of a stopped agent costs a pilot its hits, until an agent makes a new one.

**Test.** `a_cache_whose_gate_has_been_deleted_stops_observing`.
