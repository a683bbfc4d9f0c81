# A restore held receipts for a `serve_stale_s` that had long ended, and gave no reason

**Found by** a model tester of the table.

**Seen.** After a restore, a publisher that had once served stale for an hour got 202 for about 66 minutes. The status showed nothing, and no command ended it.

**Cause.** The intakes could not know who held a lease, so they waited out the grace.

**Fix.** This is now part of [the wait after any restore](restore-trusted-its-backup-for-origins.md), which the status explains and `node give-up --unlisted` ends.

**Cost.** The wait stays until that command. The tester's script gives none, so it still sees 202.

**Tests.** `the_operators_word_ends_a_restores_wait_for_a_former_serve_stale_too`.
