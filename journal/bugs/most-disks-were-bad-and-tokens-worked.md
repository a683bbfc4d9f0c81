# Two empty disks of three revived a revoked token

**Found by** a model tester of the manual's assumptions.

**Seen.** A token was revoked while Tokyo was down. The other two lost their disks, and all three started. The token worked, and `larkspur status` exited 0.

**Cause.** Answers from everyone verified an intake, however many of them came from empty disks. Lost purges were made up for in that case, and lost changes were not.

**Fix.** If most disks have been outdated during an intake's recovery, it presumes that the table once reached the next multiple of 1,000,000,000. No token is taken until a skip has passed that, and the skip asks for `publisher approve`.
The number goes where a version that was once held already went, in the marks and in reports, so no format changes. The leap also keeps lost versions from being used again.

**Wrong guesses,** both found on paper. A check in each intake alone is not enough: once the first empty disk is refilled, the second sees only one. And a new network has only empty disks, so an index in its first epoch must not count.

**Cost.** Such a recovery needs an approval, even if nothing was lost. Hits do not wait for it.

**What remains.** A copy that is booted, and that none of the peers that it goes on with has seen newer, has the same bytes as a disk that lost power when the copy was made. If such copies make the bad disks a majority, only a server can show the loss.
`a_snapshot_that_is_found_out_only_after_an_empty_disk_has_copied_from_it_has_the_loss_reported` bounds the case in which a peer does remember, but is heard late.

**Tests.** `a_majority_of_empty_old_or_damaged_disks_reports_a_loss_before_any_token_is_taken`, `a_power_cut_at_any_step_of_that_recovery_does_not_hide_the_loss`,
`two_empty_disks_of_three_are_held_though_no_node_knows_of_a_later_change`, `a_minority_of_bad_disks_needs_no_operator`, and four rules in the model of disks.
