# A slow 304 erased a tag at an observing nginx

**Found by** a model tester of stock configs.

**Seen.** Two readers revalidated one page, which gained a tag between them, and the earlier 304 came last. After the switch to enforcing, that tag's purge missed.

**Cause.** An observed 304 keeps its copy's date, so the slow one never found itself superseded. It wrote a stamp that it had made from the older one.

**Fix.** In every mode, a worker compares the note's present stamp with the one that it read, under a lock on the file. If they differ, the stamp that has all the other's keys stays. If neither has, the copy goes. Dropping it at every difference would have cost a busy page a fetch at each expiry.

**Cost.** One more system call for each 304.

**Test.** `test_a_slow_304_erases_no_tag_that_a_faster_one_has_brought`.
