# A binary upgrade emptied a sound nginx

**Found by** a model tester of the modules' fixes.

**Seen.** After `USR2`, a prompt `QUIT` to the old master cost every copy in two upgrades of four, on a busy machine. The agent blamed an old worker that had the module.

**Cause.** An ending worker unmapped the gate a moment before it exited. A new worker whose first look fell in that moment took it for unguarded.

**Fix.** A worker leaves the gate mapped until it has ended. Workers of 0.6.0 still unmap it. To excuse those, the report would have to wait for a second look, during which a worker that truly lacks the module would go unreported. So that case is a known issue.

**Cost.** None.

**Test.** `test_a_worker_has_the_gate_to_its_very_end`.
