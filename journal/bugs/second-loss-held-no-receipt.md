# Only a network's first loss held its receipts

**Found by** a model tester of the fixes to origin leases.

**Seen.** A restored network later lost two disks. The surviving intake said `done` while a cut-off edge asked a lost origin.

**Cause.** A restore was a flag that was set once. By reading, a loss in an edited table never set it.

**Fix.** Each loss has [its own version](word-on-unlisted-servers-released-a-listed-one.md). An intake that sees one which is not done no longer claims to know every lease.

**Cost.** Every `CHANGES LOST` now holds all receipts. If most intakes restart during the hold, the operator's word must be repeated.

**Tests.** `each_loss_holds_every_receipt_…` and `the_version_after_each_loss_…`.
