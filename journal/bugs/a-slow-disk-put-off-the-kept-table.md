# A slow disk put off the table that a crashed edge needs

**Found by** a model tester of the operator's tools.

**How it showed.** A built-in edge crashed in a split, 15 s after a change to the publishers, and answered 503 for the rest of the split. Its disk took 100 ms to sync.

**Cause.** The thread that saves the table rested for 200 times as long as its last write, and most of that time was the sync.

**Fix.** The rest goes by the table's size: a second for each megabyte, and at least 0.2 s.

**What remains.** A crash within that rest of a second change still gives 503. The edge may not go on with an older table, since the intakes may have heard that it had the newer one.

**Test.** `a_slow_write_does_not_put_off_the_next_table`.
