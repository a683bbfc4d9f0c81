# An empty intake never recovered on a detour

**Found by** a model tester of the core. It came with [the network's identity](a-restore-used-positions-again.md).

**Seen.** An intake that reached the others only through cities of edges got an empty disk, and waited until its own links returned.

**Cause.** It is outside every network until it hears a report, and so neither learns a route nor is the end of one.

**Fix.** After a second it has a feeder that has asked it pass its word on. A peer that has heard it outside for a second sends its reports through other cities too.
Joining on a confirmed edge's word was dropped on paper, since a stolen edge could then lead restored intakes into the lost network.

**Second fix.** Once an edge had been revoked, such an intake also lacked the packet key, and could ask for it only through its `seeds`. That was so in 0.3.0 too, and also for one that had been down during the revocation.
Now a feeder sends each intake that is silent an ask under its own key. An unconfirmed intake notes who has asked it, and asks through them.
Answering whoever sends a datagram that cannot be read was dropped on paper, since a stranger could then aim the intake's asks. The test that was expected to fail assumed that way, and one on real processes has replaced it.

**Third fix.** A model tester of the table showed that an intake which had an earlier key of its own still waited. It asks each intake in turn, itself too, and its own answer ended the search before one came through an edge.
Now an answer that brings nothing new counts only from an intake that is in touch with a majority.

**Cost.** It takes about 2 s longer than in 0.3.0. Once an edge has been revoked, each feeder sends a silent intake two small datagrams a second.

**Tests.** `an_intake_that_has_missed_a_revocation_gets_the_key_through_an_edge`, `an_empty_intake_that_reaches_the_others_only_through_a_city_recovers` and `an_empty_intake_that_reaches_no_other_gets_a_replaced_packet_key_through_an_edge`.
