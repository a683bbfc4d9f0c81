# A new agent ended the wait for a cache that had moved

**Found** by a model tester, in the fix for [a cache that moved as it lost the module](a-cache-moved-as-it-lost-the-module.md). For up to 0.9 s after its agent restarted, receipts said `done`.

**Cause.** An instance must be found twice without the module. After one look the new agent said that the cache was down, which ended the hold.

**Fix.** An agent whose first look finds such a process takes the second before it speaks.

**Cost.** Its start then takes 0.5 s longer.

**Test.** `test_a_cache_that_loses_the_module_and_moves_to_another_port_is_waited_for`.
