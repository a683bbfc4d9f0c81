# The load generator ran out of ports, and blamed the intake

**Found by** a model that ran the peak load while four intakes of seven were down.

**Seen** on one machine with 10 servers: 30,000 closed sockets held their ports, requests went out up to 9 s late, and `accepts` failed for 491,486 of 852,920 purges, long after the intakes were back.

**Cause.** An intake with no majority keeps a request for a while before it refuses, so thousands are in progress. The pool kept 1,024 idle connections and closed the rest, as it did each one that timed out, and each close held a port for a minute. A lack of ports counted as `Unreachable`. All intakes shared one limit on requests, so a slow one also held up the load of the others.

**Fix.** Publishers have a pool of their own. It keeps every connection, closes by a reset, and is bounded for each intake and in all. No request waits for a connection. One that has none is `Unsent`, and the report names the generator and the reason. `accepts` and `refuses` count it as a violation.

**Cost.** In the same run `accepts` had no violation, and under 2,000 sockets were closed and waiting. With 20,000 open files allowed, 60,867 attempts were unsent during the outage, so `refuses` failed. That run needs a higher limit, or several machines.

**Test.** Those of `lab/harness/src/bench/connections.rs`, and `the_load_generator_owns_up_to_what_it_could_not_send`.
