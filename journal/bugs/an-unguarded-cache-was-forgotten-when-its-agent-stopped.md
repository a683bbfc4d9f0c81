# An unguarded cache was forgotten when its agent stopped

**Found by** a model tester of the guarantees' assumptions. A waiting receipt turned to done, and readers still got the old page.

**Cause.** The hold ran out with the agent's lease, by design. But no lease bars such a cache.

**Fix.** It lasts until that process or a later one of the server says otherwise, or the server is revoked. Each intake repeats a silent holder's last ask to the others, in the sightings that they share anyway, and keeps it in a file. Receipts and the status name the server.
A row in the table was weighed. It would need a round of voting for each flicker of a restarting cache, and would let an edge change the table.

**Cost.** A machine that dies while its cache is unguarded holds every receipt until it returns or is revoked.

**What is left.** If the module goes while the agent is already silent, the intakes hear just what they would of a dead machine. Only the health check helps then.
The file is written within a quarter of a second, so a hold is lost if its agent and every intake die sooner.

**Tests.** `its_hold_outlasts_its_agent_until_…`, which replaces a test that asserted the bug, and `test_it_is_waited_for_while_its_agent_is_stopped_even_by_an_intake_that_restarts`. The model checker has no caches, and was not changed.
