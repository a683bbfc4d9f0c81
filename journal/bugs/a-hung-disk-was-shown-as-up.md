# An intake whose disk hung was shown as up

**Found** by a model tester of the core. Its own `/readyz` said so, but its peers listed it as `up` and raised no `disk_failed`. An operator might then have restarted a second of three.

**Cause.** Only intakes that were not up were asked about their disks, and one whose disk hangs goes on reporting.

**Fix.** Each intake is asked. One whose disk has failed is not shown as up.

**Second fix.** `larkspur intakes list` still said `up`, since it took the protocol's own status, which knows nothing of that. It now takes the one that `larkspur status` shows.

**Cost.** One call a second between each pair of intakes.

**Test.** `an_intake_whose_disk_hangs_is_not_ready_until_it_answers` in `crates/intake` covers its own list, in both commands. The peers' lists were checked only with the tester's script, which freezes a file system.
