# Replacing intakes one at a time lost history

**Found by** a model tester of clients.

**Seen.** Two intakes got empty disks, each once `larkspur status` had exited 0 for the last. 32 of 40 requests were gone.

**Cause.** The refill ran in the background, and nothing showed how far it had come.

**Fix.** An intake counts the rows that others held when it began and that it still lacks. `status` exits 1 until there are none. `/readyz` does not wait, since purges never wait for the history.

**Cost.** A rolling replacement takes as long as the refills, at about 7 Mbit/s. After a restart beside a dead intake, `status` exits 1 for 10 s.

**Test.** `intakes_that_are_replaced_as_soon_as_status_exits_0_lose_no_history`.
