# Old peers slowed an upgraded server's catch-up

**Found by** a model tester of the signed frames. It was never released.

**Seen.** Two of a city's six servers were upgraded. After a split of about 150,000 frames, they had not caught up 20 s after the heal, when the run was ended. On 0.5.0 they took 2.4 s.

**Cause.** Peers of 0.5.0 pass chunks on without signatures. Those overflowed the quarantine, and were fetched from the same peers again and again.

**Fix.** A server whose quarantine overflows grows wary, and so reads the logs. In one rerun the two were ready after 2.9 s.

**Cost.** During an upgrade, each such server takes its own copy from the logs. That was not tried with many servers.

**Test.** `a_server_turns_to_the_logs_if_its_peers_chunks_have_no_signatures`.
