# Origin leases that had ended came back

Model testers of connectors and of records found three ways to make a change of origin wait up to 75 minutes for nobody.

| What happened | Cause | Fix |
|---|---|---|
| An edge with no `data` crashed in a split, started, and was restarted before the heal | A process that never found its network counted its goodbyes as heard, and deleted the record of its predecessors | The record stays while a predecessor's goodbye is unheard |
| A server was given up while one intake was off, and then the power failed | The file left out what was given up, so nobody could answer for the lease that the third intake brought back | The file lists such a lease a second time with no steps. Its format is unchanged |
| An intake was off for longer than a lease, while an edge restarted | A file counts no time while its intake is off, and the others had forgotten the goodbye | A new process reads the others' leases in the background. Once it has read a majority that know all, it stops waiting on its file's word |

The last is safe for the reason that an intake with an empty disk is: it has read all that such an intake would. The model has it as `ReviewReadsMajority`.
Keeping goodbyes for longer would not have covered a server that died, and the wall clock may not shorten a wait.

**What still waits.** An intake that returns to a bare majority cannot tell that a lease has ended, since only the absent ones may share it. `node give-up --unlisted` ends that wait.

**Cost.** Each restart of an intake copies the leases once.

**Tests.** `a_stop_in_a_split_forgets_no_crashed_process_…`, `a_give_up_that_one_intake_missed_outlasts_a_power_cut` and `an_intake_that_was_off_for_long_brings_back_no_lease_that_has_ended`.
