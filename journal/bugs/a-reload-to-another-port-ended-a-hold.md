# A reload onto another port ended a hold

**Found** by two model testers, of the core and of the clients. An nginx without the module rightly held receipts. It was reloaded onto another port and never stopped serving, but every waiting receipt said `done`.

**Cause.** The roll of instances must find a process twice, and was not called while the ports showed the cache. So the server counted as down for the half second between the roll's first two looks.

**Fix.** The roll looks at once when another reason for a hold ends, and no hold ends while it has a suspect.

**Cost.** A hold can last half a second longer.

**Test.** `test_a_cache_without_the_module_is_waited_for_while_it_is_reloaded_onto_another_port` in `tests/caches/test_unguarded.py`.
