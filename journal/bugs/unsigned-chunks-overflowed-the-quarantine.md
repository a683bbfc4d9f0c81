# Behind an old relay, a long catch-up never ended

**Found** by a model tester of mixed releases. An upgraded city missed 12 million purges, and then reached the intakes only through a city on 0.5.0. It was not ready after 120 s.

**Cause.** Release 0.5.0 drops a chunk's signature, so each chunk waits in quarantine for the one after it. A reader takes chunks in a shuffled order, and the quarantine holds about twelve, so most were thrown out before their turn.
The edge then grows wary and turns to the logs, but this one could reach none.

**Fix.** A wary edge takes from its peers only the ten newest chunks that it lacks. The tester's case then took 14 s, in one run on a busy machine.

**Cost.** An edge that is wary because of a false frame is limited in the same way, for 10 s. What it takes from the logs is not.

**Test.** `an_edge_that_reaches_no_log_reads_a_long_backlog_…`. Without the fix the edge is still behind after 12 s, and with it ready in 2.

Two earlier forms of that test cut off one server of a city, and not the city. It then stalled with the fix too. As a feeder it did not get its fellow to fetch for it, and as one of three it read nothing. Neither was traced further.
