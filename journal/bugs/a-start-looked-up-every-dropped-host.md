# A start looked up every dropped host, for each change that it replayed

**Found by** a model tester of the core.

**Seen.** After 20,000 hosts were dropped and 400 small changes followed, a restarted intake took no purge for 5.9 s. 0.3.0 took 0.4 s.

**Cause.** To notice a host that returns with another origin, each change of hosts parsed every dropped one and looked it up in the table.

**Fix.** Dropped names are only hashed, against the few that the change adds. A change that adds none skips them.

**Cost.** None. The work still grows with both numbers, and is a small fraction of what it was.

**Test.** `a_change_of_hosts_does_not_look_up_every_host_that_was_ever_dropped`.
