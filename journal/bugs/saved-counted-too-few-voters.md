# The lab's `saved` asked for too few disks

**Found by** a model [review of the changed tests](../review-of-changed-tests.md).

**How it showed.** By reading. Once an intake had been removed, the check asked for the smaller majority for the rest of the run. It also counted disks that had no vote, and let each spoilt disk stand in for a copy.

**Cause.** The checker knew only the faults, which do not show when an intake votes again. The allowance for spoilt disks was never needed, since the simulator counts what a disk has ever synced.

**Fix.** The simulator records which voters each intake's disk names. An acknowledgement needs a majority of those, and never fewer than the faults allow. The allowance is gone.

**Tests.** `saved_needs_a_majority_of_the_voters_of_the_time` and `saved_counts_a_disk_that_was_wiped_only_if_it_had_synced`. The second replaces one that asserted the allowance.

## The review's other gaps

| Gap | Now |
|---|---|
| The lab skips a new network's first 9 s | A scenario with `may_be_restored` starts as a deployed network does. Its receipts keep the common bound, and `a_new_networks_first_receipts_outlast_a_short_bound` (a former expected failure) shows that they miss one of 2 s. It is not the default, since that one miss would hide all others in each run with short bounds |
| Two wrong clocks in one split, and an edge revoked during faults | The outside checker's lane `trust` already had both, on real processes |
| A lying edge | The simulator's `liars.rs` puts it before the lab's checker. No real process can be made to lie, so the outside checker still sees none |

**Since then.** The test is now `a_new_networks_first_receipts_are_true_under_a_short_bound`.
