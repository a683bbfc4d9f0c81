# A full queue hid a dead cache from a new agent

**Found by** a model tester of the modules. Traffic Server was down under its manager, readers filled the socket's queue, and the agent restarted. No receipt was done.

**Cause.** The new agent could not connect, so nothing showed that the socket was idle.

**Fix.** An agent notes where its waiting connections came from, in a file beside the gate. The next looks for them in the kernel's table, and the cache is down for as long as they are not accepted.

**Cost.** While the queue is full, the new agent reads that table at each look. If it fills before any agent connects, receipts still wait.

**Test.** `test_a_manager_whose_server_cannot_start_holds_up_no_receipt`.
