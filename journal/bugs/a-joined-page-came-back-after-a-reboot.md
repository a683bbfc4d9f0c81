# A page that a transform had joined came back after a reboot

**Found by** a model tester of Traffic Server.

**Seen.** Lua fetched a part after the page had begun to be stored, while the agent was stopped. After a reboot the page was a hit, and no purge of its part reached it.

**Cause.** Only an errand in the gate dropped it, and no checkpoint has those.

**Fix.** The plugin also calls `TSCacheRemove`. By `CacheVC::removeEvent`, a body that is being written then never enters the directory.

**Cost.** No call adds a cache generation to a key. So under one, a transform's output is stored only if it would [keep its validators](a-joined-page-kept-one-parts-validators.md).

**Test.** `test_a_page_with_a_late_part_stays_out_of_the_cache_though_the_gate_forgets`.
