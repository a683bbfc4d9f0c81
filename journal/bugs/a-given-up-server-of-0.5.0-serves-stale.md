# A server of 0.5.0 that was given up can serve stale when it starts

**Found by** a model tester of the operator's tools.

**How it showed.** The intakes were upgraded, and a server that was off was given up. A hard purge was `done`. The server then started in a split, still on 0.5.0, and its nginx gave the old page while the origin failed.

**Cause.** `node give-up` is safe because a server that has long been off ends its own origin lease. That code is not in 0.5.0.

**Fix.** Nothing can reach a server that starts in a split. So `node retire` refuses one whose last word names a release before 0.6.0, unless an administrator forces it. `--unlisted` does the same for the servers that are off the list but remembered.

**Cost.** Release 0.5.1 reports 0.5.0, so it is refused too. A server that no intake remembers, as after a restore, cannot be checked.

**Test.** `a_server_whose_release_keeps_its_origin_lease_is_retired_only_by_force`, with a stored list of servers. The stale page itself needs the programs of 0.5.0, and has no test.
