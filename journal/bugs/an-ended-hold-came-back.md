# A returning intake brought back a hold that had ended

**Found by** a model tester that checked a record of clients' requests under faults.

**How it showed.** While one intake was off, an operator stopped an unguarded cache, and later its agent. The intake came back and held every receipt. After a rolling restart, so did the others.

**Cause.** An intake stored the holds, but not their ends. Peers that knew of an end dropped the repeats in silence, and took them for news once they had restarted.

**Fix.** Ends are stored too, and an intake answers the repeat of an ended hold with the word that ended it. A later word of that agent still outranks the answer.

**Cost.** One more kind of news between intakes, in datagrams of its own, which 0.5.0 drops.

**Test.** `an_intake_that_was_away_when_a_hold_ended_does_not_bring_it_back`.
