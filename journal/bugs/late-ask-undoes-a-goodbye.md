# A late ask undid a server's goodbye

**Found by** a model tester who reviewed the code.

**Seen.** About one graceful stop in eight left the server counted at some intake. If its cache had been unguarded, no receipt finished there.

**Cause.** A goodbye goes straight to each intake, and overtakes the asks that couriers and other intakes still carry. The fleet kept no trace of it, and never compared the times of two asks.
An intake also passed a goodbye on only if its first copy had come by a courier, which it seldom has.

**Fix.** The asks of a process that has said goodbye are ignored, and so is any that is older than the one held. The first copy of a goodbye is always passed to the other intakes.
That costs a datagram between each pair of intakes at each stop.

**Test.** `a_late_ask_does_not_undo_a_goodbye`, `a_late_ask_does_not_undo_a_later_ones_news` and `a_goodbye_reaches_an_intake_that_the_server_cannot`.
