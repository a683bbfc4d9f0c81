# A module of 0.5.0 with many workers held every receipt

**Found by** a model tester of the modules, before release, who upgraded the agent beside an nginx with 20 workers and `reuseport`.

**Cause.** That module names at most 16 sockets, and the new agent took the other four for an unguarded cache.

**Fix.** Once that list has overflowed, a socket that such a module names stands for all at its address, as it did in 0.5.0. Newer modules must still vouch for each.

**Cost.** Until the cache has its new module, an unguarded program that shares that very address goes unseen. An address with no socket left in the list still holds receipts.

**Test.** `only_a_module_that_cannot_name_every_socket_vouches_for_a_whole_address` checks the rule. No test of the project runs the old module.
