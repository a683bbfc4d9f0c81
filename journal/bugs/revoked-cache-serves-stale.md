# A revoked server's cache went on serving stale

**Found by** a model tester of the guards.

**Seen.** After `node revoke` had exited 0, Varnish, nginx and Traffic Server served a hard-purged page whenever the origin failed, under `serve_stale_s`.

**Cause.** On hearing of its revocation, only a built-in edge gave up its origin lease. The command waited for one ordinary lease, so a server that had not heard could serve stale too.

**Fix.** Any server that hears gives up both leases in the protocol, which ends the gate's graces. The command waits for every grace, as for [a moved host](moved-host-is-served-stale.md).
That alone would make each revocation last the longest grace, since no intake hears a revoked server. So the server says goodbye by the messages for keys, which need no packet key.
A goodbye ends only a known lease of the sender's own revoked name. Intakes of 0.5.0 ignore it.

**Cost.** If a publisher serves stale and some server is out of touch, a revocation is in force only after 1.1 times the longest setting, and 80 minutes at most.

**Tests.** `a_server_that_may_serve_stale_is_barred_only_once_it_has_heard_of_its_revocation`, and `test_a_revoked_server_serves_nothing_stale` for each cache.
