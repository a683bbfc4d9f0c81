# A restore used positions again

Model testers of the operator's tools, of the protocol and of shields found it apart from each other. After the manual's restore a purge got 200 and `done`, and every edge
served the old page for good. A cut-off shield also met its child's demands with its old positions. If an era had come before, the restored table could get the very
number that the edges held, and they kept the old one.

**Cause.** Intakes on empty disks began at epoch 1 and version 1 again, and nothing said that they were another network. Three guards each caught a part: a pause
before the first epoch, giving way to a frame pulled from an edge, and the witness in an agent's bookmark. None covered a running edge that had no old frame to offer.

**Fix.** Intakes whose logs are all blank draw an identity, and it is a part of every era, so every message, grant, log and bookmark has it. Tables, signed rosters and
demands have it too. An edge that is introduced to a later network rebuilds its state machine and empties its cache. docs/developers/recovery.md has the rules.

Two designs were dropped on paper. A random name for the first era would have reused the rules of eras, but the highest era wins there, so one old intake that came back
would have put its table in place of the restored one. Letting an edge follow any network that is at work would have let a cut-off edge go back to the old intakes.

The pause before the first epoch is now the wait before a birth, and the random start of the first stamps is gone. The witness, and giving way to a forgotten epoch, stay:
folders that are all old copies keep their identity, and nothing else notices those.

**Cost.** 9 bytes in each datagram, table record and history record of a network that has an identity. Release 0.3.0 cannot join such a network or read its folders.
Networks that began earlier keep their bytes until they are restored. A new edge waits for an introduction, which comes with the answer to its first message.
Edges never go back, so intakes that were started on empty folders by mistake cannot simply return to their old logs.

**Tests.** `networks.rs` in the protocol's scripted tests, `a_restored_networks_first_purge_reaches_an_edge_that_has_run_throughout` on real processes, and `a_shield_meets_no_demand_from_another_network`.

Moving the first packets by a few milliseconds showed two older faults in scripted tests that had passed by their phase. One is in
[a late ask undid a goodbye](a-late-ask-undid-a-goodbye.md). In the other, a restarted intake took its stream's clock from whichever peer spoke last, even one that raced.
It now believes the one that is behind.
