# A short run of an intake passed for a lost one

**Found by** CI, where `an_intake_that_is_stopped_for_a_new_disk_leaves_no_gap` failed once.

**Seen.** An intake was stopped a second after its start, and came back on a new disk. Its records had been copied, but a search warned that all it had taken before was "lost or never written", and exited 1.

**Cause.** A run's epochs show that no run is missing before the next. They went to other intakes only in the survey of each second, while rows go at once. The keeper's last survey came before the run claimed its epoch. If it came before the run began, the keeper had no entry at all, and a run that really was missing after it went unsaid.

**Fix.** A reply with rows also has the entries of their runs. They follow the reply's old form, so 0.5.0 passes them over.

**A second race in the same steps.** A stop waited only 1 s for the copy, and not at all if the other intakes had been silent for 1 s. A keeper with a slow disk or no processor time then missed the last records. The stop now waits up to 10 s while the keeper is up and can write. A history that is closing says that it cannot.

**Cost.** About 25 bytes a reply. A stop can take up to 10 s longer beside a slow keeper, and about 3 s beside one that has just died.

**Tests.** `a_copy_accounts_for_a_runs_epochs_whenever_its_keeper_last_looked`, `rows_pass_to_and_from_release_0_5_0` and `a_stop_waits_for_a_keeper_whose_disk_is_slow`.
