# A give-up beside an empty disk revived a token

**Found by** a model tester of the fixes, once and with no script. Both tests below showed it.

**Seen.** A token was revoked while Chicago was down. London was lost, and Tokyo came back on an empty disk. After `intakes give-up` the token worked, and nothing asked for an approval.

**Cause.** A loss was presumed only if most disks were empty or old. One that had been given up did not count, though it is just as gone.

**Fix.** An intake that goes on by the operator's word counts every peer that has not answered among the bad disks.

**Cost.** The runbook for "only a minority has its disks" now always ends in `publisher approve`. Giving up a minority beside sound disks needs none, as before.

**Tests.** `an_intake_that_is_given_up_counts_as_one_more_bad_disk`, `an_empty_disk_beside_one_that_is_given_up_is_held_and_the_newer_backup_is_kept`, and the rule `GivenUpDisksCount` in the model of disks.
Two scripted tests had asserted that this case reports no loss. They now assert that it does.
