# The history named the wrong city once an index was reused

**Found by** a model tester, by reading.

**Seen.** Not run on real processes, since it takes 13 indexes. A removed intake's purges would be listed under the city that took its index.

**Cause.** The city came from the present list of intakes.

**Fix.** It comes from the ledger's entry for the run that took the purge.

**Cost.** None.

**Test.** `a_removal_ends_the_doubt_about_a_dead_intake_and_its_purges_keep_their_city`.
