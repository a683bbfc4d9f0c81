# An address stood in for proof that a process had ended

**Found by** a model tester of the manual's assumptions.

**Seen.** An edge that crashed and came back at another address hung a change of origin. Two servers with the same keys and address spoke for each other, so it could also be done too early.

**Cause.** Intakes let any process speak for the others of its name and address, and for no others.

**Fix.** A process speaks only for itself and for those in its `.lineage` file that had its lock in this boot, or its address in another. Intakes still name a predecessor for edges of 0.5.0.

**Cost.** An edge that crashes and comes back without its `data` folder is now waited for, until `node give-up`.

**What stays assumed.** A reboot looks like a start from a copy of the disk at the same address, while the original runs on behind a split. The harm ends with the original's lease.

**Tests.** `a_crashed_edge_at_a_new_address_…`, which was an expected failure, and `a_server_with_the_same_keys_and_address_…`. The model breaks without `GoodbyeNeedsProof`.
