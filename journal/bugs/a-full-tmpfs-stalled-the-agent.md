# A full tmpfs stalled the agent

**Found by** a model tester of caches.

**Seen.** From about 520,000 purges on, the agent took a whole core and lost its lease.

**Cause.** The ledger could get no second volume, so the first filled to its last entry, and each purge searched all of it.

**Fix.** A lone volume that is full is forgotten and filled again, as the oldest of several is.

**Cost.** Each time, copies whose keys the index lacks are fetched again.

**Test.** `the_only_volume_is_emptied_before_it_clogs_and_no_purge_is_forgotten`.
