# A hung disk kept a node on the old packet key

**Found by** a model tester of the operator's tools. One edge's disk hung, and another edge was revoked. The first lost the network and all its hits until its disk returned.

**Cause.** The loop that asks for the packet key and puts it in force also waited for each write of the memory file.

**Fix.** It starts a write and goes on. What changes meanwhile is written once that one has ended.

**Cost.** None is known.

**Test.** `a_write_that_hangs_holds_nobody_up_and_the_next_has_what_came_meanwhile`. The tester's script, which freezes a file system, passes too.
