# A test of the disk needed the program to stay small

**Found by** a second look at the one failure of `copies_that_are_evicted_as_soon_as_…`, whose [cause had been inferred](a-small-edge-began-at-its-limit.md).

**Seen.** It did not fail unaided, in 11 runs on 0.5.1 and 4 on a debug build after 0.6.0, each pinned to one core of a busy machine.
But that debug build had 49 to 53 MiB resident while it stored the pages, of which 28 were its own code. Above about 54 it stores none.
With 6 MiB of ballast loaded into the process, the test failed just as it had: `never happened: the records are written`, at 56 MiB.

**Cause.** The test stored its pages under `memory_mib = 1`. A page of 60 kB then fits only while the process is 10 MiB under the least limit, which is 64.
The edge is right to refuse it beyond that. Ending huge pages sooner had gained 14 MiB, and any growth of a debug build uses that up.

**Fix.** The test stores its pages under `memory_mib = 16`, and restarts the edge with 1 for the reads that it is about. It passed five times each with 6 and with 20 MiB of ballast.
A failed test of the disk now prints the edge's resident size.

**Cost.** None.

**Test.** That one. The earlier fix now has `the_threads_of_a_small_edge_take_no_huge_pages`, which fails on 0.5.1 with 16 MiB.
