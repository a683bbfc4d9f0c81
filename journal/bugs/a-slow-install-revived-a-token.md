# A slow install revived a token

**Found by** `two_empty_disks_of_three_are_held_…`, in one of two full runs. It was a gap in that fix.

**Seen.** After two of three disks were emptied, an intake answered a revoked token with something other than 503, before the loss was reported.

**Cause.** An intake with no table installed left the presumed loss out of its lease for tokens, as a new network must. If the old table was only waiting to be installed, that lease counted as soon as it was.

**Fix.** The loss is left out only while no table is installed, on the disk or demanded.

**Test.** `an_empty_intake_that_is_slow_to_install_the_old_table_takes_no_token_on_it`.
