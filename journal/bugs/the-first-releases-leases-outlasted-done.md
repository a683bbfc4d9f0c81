# A lease of 0.1.0 outlasted `done`

**Found by** the check of a live upgrade from 0.1.0, in which 153 of 3,610 reads were old after `done`.

**Cause.** A lease of that release lasts the whole 10 s, and a new intake waits 8.7 s for leases that it does not know. Those of 0.2.0 and 0.3.0 are as long as today's.

**Fix.** An intake whose log has no network, no table and no time of a vote opens its epoch no sooner than 3.6 s after its start.

**Cost.** That upgrade refuses purges for 3.6 s more.

**Test.** `nothing_is_done_while_a_lease_of_the_first_release_can_last` said `done` after 8.84 s before. The check with 0.1.0's own program was not run again.

**Since removed.** Wire 5 deleted this wait and its test. The changelog has the step for those who upgrade from so early a release.
