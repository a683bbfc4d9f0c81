# A Traffic Server that was down under its manager held every receipt

**Found by** a model tester of Traffic Server, with a typo in `remap.config`.

**Cause.** The manager keeps the socket open, and the agent took any listener for a cache.

**Fix.** The agent connects once to a socket that nobody vouches for, and hangs up its side. If that connection is still in the queue after a second, the cache counts as down for as long as it stays there. Once one is answered, the socket is unguarded until it is closed or vouched for.
Looking for the socket's processes was weighed, but the agent may not read another user's descriptors.

**Cost.** Each restart under the manager still holds receipts for about a second. If readers have filled the queue before the agent connects, receipts wait as before.

**Test.** `test_a_manager_whose_server_cannot_start_holds_up_no_receipt`.
