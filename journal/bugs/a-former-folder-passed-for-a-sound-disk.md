# An intake's former data folder passed for a sound disk

**Found by** a model tester of the core.

**Seen.** London's folder was copied to another path, and London saved a purge there with Chicago. Then London went back to the first path, beside Tokyo, which had been down. They went on at once with no sweep, and a server hit the purged page.

**Cause.** The record of votes is named after the folder. The one that stayed behind still matched its folder, and so proved it.

**Fix.** A record names its intake. A start takes over that intake's records from all folders, and judges the disk by the newest. One whose process still runs can show a disk to be old, but proves none.

At first no record from another folder proved a disk. A plain move beside a dead intake then stopped purges, as a reboot does.

Naming the file after the intake was weighed and not built. Two processes with one index would then write one file, and the records of 0.5.0 would count for nothing at the upgrade.

**Cost.** One listing of `/dev/shm` at each start. A record that 0.5.0 left for another folder names no intake, and is not found.

**Tests.** `a_folder_that_an_intake_has_moved_away_from_is_known_for_old_when_it_moves_back`, `the_newest_record_follows_an_intake_from_folder_to_folder`, and `RecordFollowsIntake` in the model of disks.
