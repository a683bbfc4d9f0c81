# One cache's many sockets hid that another had lost its module

**Found by** a model tester of caches, with `reuseport` and 16 workers.

**Cause.** Caches named their sockets in a ring of 16. nginx's pushed Varnish's out, and the agent forgot its address.

**Fix.** [Locks](a-reload-without-the-module-went-unseen.md) have no such limit, and [no address is forgotten](a-cache-that-was-down-was-forgotten.md). The costs are theirs.

**Test.** `test_a_cache_that_loses_the_module_is_waited_for_beside_one_with_many_sockets`. It waits for the first cache's record before a second names 40 sockets, so timing plays no part.
