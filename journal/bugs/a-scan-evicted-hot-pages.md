# On a small edge with many threads, a scan evicted the hot pages

**Found** by a model tester of limits. With 256 MiB and 32 threads, 87% of the pages that had been read twice missed after a scan.

**Cause.** Evicted copies stayed in the heaps of the threads that had allocated them. The resident size did not fall, so the same
excess was evicted again at every look.

**Fix.** When the process is over its limit, each HTTP thread releases its own free pages before copies are cut. In one run of the
same load, no hot page missed.

Under a scan of pages up to 12 MB, 7 of 2,048 hot pages still went in one run of three. After a cut in capacity the short queue kept
its tenth, at the hot pages' cost. The main queue now makes that room only once a page has joined it.

**Cost.** Near the limit, each HTTP thread does that as often as every 5 ms. The CPU was not measured.

**Test.** `memory::tests::pages_that_one_thread_allocated_and_another_freed_are_released` and
`a_cut_in_capacity_takes_the_pages_that_were_read_once_first` in `crates/proxy`.
