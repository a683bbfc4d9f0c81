# A cache on its agent's former gate served stale after `done`

**Found by** the model that built serve-stale, which made it an assumption.

**Seen.** With 0.5.0, an agent was started on another gate with no record of listeners. A hard purge was done at once, and nginx went on falling back on the old page.

**Cause.** The new agent had the old one's address, and so ended its origin lease.

**Fix.** That of [a related bug](successor-was-judged-by-its-address.md) had closed it: within a boot, a process speaks only for those that had its very gate. Only the test and the assumption's removal are new.

**Test.** `test_a_cache_on_its_agents_former_gate_serves_nothing_stale_after_done`, which fails with 0.5.0.
