# A cache that had stopped kept its origin lease

**Found by** a model tester who checked a record of requests.

**Seen.** nginx and its agent stopped cleanly. Hard purges of a publisher with `serve_stale_s = 60` then took 67 s.

**Cause.** No agent gave up its origin lease, since its cache may run on.

**Fix.** An agent whose gate no cache attends ends the lease in the gate, and says goodbye for it.

**Cost.** A cache that is then started with no agent does not serve stale. One that outlives its agent is still waited for.

**Tests.** `a_goodbye_is_repeated_until_…` covers the goodbye. Only the tester's script covers the agent's part.
