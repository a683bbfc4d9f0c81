# The third replaced intake never recovers

**Found by** a model tester of the operator's procedures, in 3 of 3 runs.

**Steps.** Start three intakes. For each in turn, follow steps 1 to 4 of the manual's replacement:

1. Stop it, delete its data folder, and change its IP address in its own config only.
2. Start it, wait until `larkspur status` there exits 0, and wait 3 s more.

The first two take 2 s. After 90 s the third still says "recovering: too few intakes have answered", so the network has no spare intake.

**Control.** With each new address put in every node's config at once, all three recover (one run).

**Cause.** The third knows only the others' former addresses, and they know only its former one. The manual lets those corrections wait until "convenient".

**Fix.** The procedure was wrong. A machine with an empty disk that knows no running node, and that no node knows, cannot be found by any protocol.
Step 2 now brings every address in the new machine's `[[intakes]]` up to date, and the status of an intake that hears no other says to check them. By the former steps it still waits.
