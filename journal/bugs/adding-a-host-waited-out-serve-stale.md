# Adding a host waited out serve-stale

**Found by** a model tester of fixes.

**How it showed.** With a server dead, a new host of a publisher that serves stale was not in force for over an hour.

**Cause.** Any change of hosts noted a former grace.

**Fix.** Only a lost host notes one. A host that comes from another publisher still brings that one's along.

**Cost.** None.

**Test.** `gaining_a_host_that_nobody_had_ends_no_grace`.
