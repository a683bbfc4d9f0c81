# A server of 0.5.0 that was given up can serve stale when it starts

**Found by** a model tester of the operator's tools.

**How it showed.** The intakes were upgraded, and a server that was off was given up. A hard purge was `done`. The server then started in a split, still on 0.5.0, and its nginx gave the old page while the origin failed.

**Cause.** `node give-up` is safe because a server that has long been off ends its own origin lease. That code is not in 0.5.0.

**Not fixed.** Nothing can reach a server that starts in a split. The intakes could refuse to give up one of 0.5.0, but `--unlisted` covers servers whose release they do not know. No code was tried. The upgrade's steps now say to upgrade or reboot such a server first.

**Test.** None, since it needs the programs of 0.5.0.
