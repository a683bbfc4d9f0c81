# A new agent took a paused, unguarded cache for a dead one

**Found by** a model tester of the modules, before release. nginx lost its module and was paused, and its agent restarted. A receipt said done, and nginx then served the old page.

**Cause.** Only the old agent's memory said that the socket had served without the gate. The new agent's connection waited in the queue, which it took for proof that the cache was down.

**Fix.** A connection proves that only if it was made as soon as nobody vouched for the socket. An agent that has just started, or has not looked for 5 s, counts such a socket as unguarded, unless an earlier agent's connection is still in its queue.
Saving which sockets had answered was weighed, but it misses a cache that serves while no agent runs.

**Cost.** A Traffic Server that dies under its manager while no agent runs holds receipts, as in 0.5.0. A cache that loses its module, serves and is paused between two looks still counts as down.

**Test.** `test_a_new_agent_waits_for_a_paused_cache_that_has_served_without_the_module`.
