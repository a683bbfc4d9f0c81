# A second purge waited for other publishers'

**Found by** a model tester under heavy load.

**Seen.** Two publishers had 3,800,000 tags fall due together. A third's second purge came after 19.5 s, where 5.4 s was promised.

**Cause.** Due requests were sent in order, at 100,000 keys a second.

**Fix.** Publishers take turns, a request at a time. A memo does not name its publisher, so only the process that took a request knows. Any other lets requests of different sizes take turns.

**What is left.** After a restart or a failover, a request can still wait behind many of about its own size.

**Test.** `it_does_not_wait_behind_another_publishers`.
