# A hung spool stalled its neighbours' catch-up

**Found** by a model tester of the operator's tools. With the disk under one feeder's `spool` frozen, its neighbours took up to 39 s to catch up on 12 million purges, and over 70 s with every spool frozen.

**Cause.** A read had no deadline. So the edge went on saying that a chunk was coming, and its neighbours went on waiting.

**Fix.** A job that takes over a second fails, and so does every other until the disk has answered. Neighbours then turn elsewhere, as they do from a full disk.

**Cost.** One more thread. A disk that stalls for a second loses the chunks of that time, which are fetched from further away.

**Test.** `reads_fail_while_the_disk_hangs_and_work_again_afterwards`, in `crates/agent/src/spool.rs`.
