# The hold after lost disks spoke of a restore

**Found by** a model tester of the fixes to origin leases.

**Seen.** After two of three disks were lost, no receipt was done. The messages blamed a restore, and the runbook had no step for it.

**Cause.** The hold is right, since the lost disks may have had an origin and its leases. Only restores had been described.

**Fix.** The approval's reply, the status and the runbook name this cause and `node give-up --unlisted`.

**Cost.** The hold stays, so the tester's script still sees it.

**Tests.** `two_empty_disks_of_three_…` follows the runbook to a receipt that is done.
