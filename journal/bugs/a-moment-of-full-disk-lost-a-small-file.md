# A moment of full disk cost a small file for good

**Found by** a model tester with a record of clients' requests, as two bugs.

**Seen.** An agent's disk was full as its cache first attended. After a later reboot without the module, a purge was `done` beside the unguarded cache.
And an edge that had started on a full disk, and later lost power, hung a change of origin for 80 minutes.

**Cause.** The list of listeners, the list of predecessors and the kept table each had a writer of its own, which tried once.

**Fix.** `KeptFile` writes all three, and tries until the disk has the newest contents.

**Left.** A crash while the disk is still full loses the write. The log says what that costs, and `/status` does not.

**Tests.** `a_list_reaches_a_disk_that_took_no_write_at_first` and `a_failed_write_is_repeated_with_the_newest_contents_until_it_succeeds`.
