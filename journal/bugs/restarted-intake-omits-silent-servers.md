# A restarted intake's receipts left out cut-off servers

**Found by** a model tester who checked a record of requests.

**Seen.** With three servers cut off, one intake said `pending 0, lagging []` and another `pending 3`. `done` was right at both.

**Cause.** Receipts counted the servers that this process had heard. The census, which outlasts restarts, went only into the status.

**Fix.** Receipts add the servers that the census expects in a city, beyond the most that this process has known there. So a server that it saw stop gracefully is not counted.
One that stopped before the restart is, as in the status, until it is replaced or forgotten: the census cannot tell it from a dead one.

**Test.** `a_restarted_intake_counts_the_servers_of_the_census_that_it_has_not_heard`.
