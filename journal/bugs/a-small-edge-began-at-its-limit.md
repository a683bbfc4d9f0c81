# A small edge began at its limit of memory

**Found by** one failure of `copies_that_are_evicted_as_soon_as_they_are_read_from_the_disk_are_still_revalidated` in a whole run. A page of 60 kB was never written to the disk.

**Cause.** The process may take at least 64 MiB, and aims 10 below that. Past that aim, arriving bodies get a quarter of their share, which at `memory_mib = 1` admits no such page.
Sampling showed 50 to 57 MB resident. Of those, 14 to 20 were huge pages, which threads had touched before the first measurement turned them off. That this caused the one failure is inferred: it did not repeat.

My first guess was a race between the count of writes and the release of their room. But the room takes two such records.

**Fix.** An edge whose limit leaves no room for huge pages turns them off before it starts any thread. The same samples then showed 37 to 46 MB, with one huge page.

**Test.** None of its own. The test above is unchanged.
