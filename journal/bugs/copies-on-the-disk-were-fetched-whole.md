# A busy edge fetched copies whole that it had on its disk

**Found by** a model tester that recorded clients' requests.

**How it showed.** After a soft purge, about 3 reads in 1,000 went to the origin with no validator.

**Cause.** The fetch looked for its copy in memory alone. Under pressure the copy had been evicted since the reader brought it from the disk.

**Fix.** A fetch whose reader found a copy looks on the disk too, and uses what that look returns.

**Cost.** One more read of the disk in those cases.

**Test.** `copies_that_are_evicted_as_soon_as_…` in `crates/larkspur/tests/disk/memory.rs`.
