# A drain took effect after its table did

**Found by** a model tester of the operator's tools.

**Seen.** A drained server passed its health check for up to 25 ms after a restart, and just after `node drain` was in force.

**Cause.** The drain was copied from the table every 100 ms.

**Fix.** It is also copied before the protocol hears that a table is installed.

**Cost.** None.

**Tests.** `a_drain_shows_as_soon_as_it_is_in_force`.
