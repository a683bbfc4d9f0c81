# A forced push forgot a backup's former origins

**Found by** a model tester of the core.

**Seen.** Disks were lost, and the backup was pushed with `--force`. A purge was `done` while a cut-off edge served the former origin's page.

**Cause.** Only a table's first file brought its former origins, graces and `origin_lease_s`.

**Fix.** A forced file that changes anything brings those that the table lacks. The tester's two cases count as restores, so [that wait](restore-trusted-its-backup-for-origins.md) had already mended them.

**Cost.** Such a push can wait for a silent edge, as a change of origin does.

**Tests.** `a_forced_backup_brings_what_servers_may_still_go_by`, which was an expected failure.
