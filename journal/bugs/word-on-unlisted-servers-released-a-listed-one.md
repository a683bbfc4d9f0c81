# Giving up the unlisted servers ended the wait for a listed one

**Found by** a model tester of the fixes to origin leases.

**Seen.** After the loss of two disks, a receipt said `done` while a listed, cut-off edge asked a lost origin.

**Cause.** The hold ended once the intake knew every holder, and not once they had the table. It had no lasting version to wait for.

**Fix.** The table records its first version after a loss, and receipts wait until that is done. Snapshots carry it as a reserved request, since 0.5.0 refuses new items.

**Cost.** A listed server that is off must be given up by name.

**A first attempt** went on waiting for a dead server whose lease was on the surviving disk, though no intake listed it. `two_empty_disks_of_three_…` caught that, and `--unlisted` now gives up such holders too.

**Tests.** `each_loss_holds_every_receipt_…`. The model breaks without `HoldLastsUntilRelease`.
