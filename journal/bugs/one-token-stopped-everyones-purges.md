# One token for a huge publisher stopped everyone's purges

**Found by** a model tester of heavy loads.

**How it showed.** A token for a publisher with 2,500,000 hosts got 503 after 16 s, and other publishers' purges were refused meanwhile.

**Cause.** Every node took all the publisher's hosts out of its index and put them back, and the intake checked each several times over. Leases wait for the new version.

**Fix.** An entry for a host of a long list no longer points to the present record, so a change leaves it alone. One comparison finds the hosts that come and go, and each later step reads only those. A change of origin sets one generation for the whole list. That alone left a stall of 9 s, since each version also waited for its snapshot. A large table's snapshot is now made beside later versions, except for the first, without which edges get no table. The format is as it was, so a change still carries the whole list, which each node copies and hashes.

**Cost.** A lookup in a list of over 1,024 hosts takes a second step. Such a list is held twice once its publisher has changed.

**Test.** `crates/publishers/tests/table/long_lists.rs`, and `a_snapshot_that_is_ready_some_versions_later_…` in the scripted tests.
