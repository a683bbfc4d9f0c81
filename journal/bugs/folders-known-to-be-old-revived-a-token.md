# Folders that were all known to be old revived a revoked token

**Found by** a model tester of the manual's assumptions.

**Seen.** Every intake's folder was put back from before a revocation, with no reboot and no server in reach. The token worked, with no warning.

**Cause.** Each record of votes showed its folder to be old, and everyone's answers verified the intakes all the same.

**Fix and cost.** As for [two empty disks](most-disks-were-bad-and-tokens-worked.md). Tables that outlive all their logs are held too, since only the logs could show them to be current. The manual already ended that procedure with an approval.
An intake that has been shown a later version also renews no lease for tokens until the loss is reported.

**What remains.** If every machine has rebooted too, nothing but a server can show the loss, and tokens work until one is heard. In one run with a server in reach, none of 17,910 tries got through.
Nothing guaranteed that order: in the scripted network, an edge 40 ms away was heard too late.

**A second fix.** If no intake is proven or has been at work for a lease, tokens wait for 1 s after recovery. So purges resume 1 s later after a power cut to all. `intakes_that_have_all_rebooted_…` tests it.
With no server heard in that second, the intakes hold and hear just what they would after a power cut, which must need no operator. An expected failure showed that.

**Tests.** `a_majority_of_empty_old_or_damaged_disks_reports_a_loss_before_any_token_is_taken`, `logs_that_are_all_lost_begin_a_new_network_with_the_same_table`.

**Since then.** That has been mended, and the test is `copies_on_rebooted_machines_take_no_token_…`.
