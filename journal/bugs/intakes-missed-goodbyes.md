# An intake never learned of a goodbye that it had missed

**Found by** a model tester of the operator's tools.

**Seen.** Servers that stopped during a rolling restart hung a change of origin for 75 minutes. An intake that had been cut off listed such a server as down, and its city as barred.

**Cause.** A goodbye was passed on once, to the intakes that were up.

**Fix.** Each intake asks the others about the processes that it lists or awaits and does not hear.

**Cost.** Up to four datagrams to each intake every 400 ms, while any server is silent.

**Tests.** `intakes_learn_of_the_goodbyes_that_they_missed`, and `a_goodbye_that_one_intake_missed_…`, which was an expected failure.
