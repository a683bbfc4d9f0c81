# A restore forgot every revocation

**Found by** a model tester of the operator's tools.

**Seen.** After a restore from a current backup, an older file brought back a revoked token and a removed publisher.

**Cause.** The backup listed no revoked tokens. The restored table had a new id, so both files counted as version 0.

**Fix.** The file has a line for each revoked token, and revisions are compared with each other whichever table they name.

**Cost.** A line for each token ever revoked. A backup from an earlier release has none, so take a new one.

**Test.** `a_backup_carries_its_revocations_into_the_restored_table`.
