# The test of a hung disk depended on the edge's memory

**Found by** a full run of the tests.

**How it showed.** `a_hung_disk_costs_one_wait_…` saw no skipped write. On three crowded cores that happened in 1 of 72 runs, and otherwise in none of 160.

**Cause.** The test demands a skipped write to show that the queue of writes was full. Six of its 15 pages fill that queue. The hung reads hold memory for large bodies, so how many of the pages are stored depends on when the edge was last measured. We infer that no more than six were.

**Fix.** The test now also reads small pages, which need none of that memory, before it demands a skipped write. It then passed 120 of 120 runs on five crowded cores.

**What is left.** A model that wrote none of this found the test slightly weaker: the skipped write need no longer be a changed page's. It also found, by reading, that abandoned reads keep their memory for as long as the disk hangs, so that large pages may not be stored at all. That costs only fetches. It is a known issue, and no fix was tried.
