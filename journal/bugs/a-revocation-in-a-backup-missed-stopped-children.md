# A revocation in a backup missed stopped children

**Found by** a model tester of the core.

**How it showed.** A `revoked_token` line for a stopped token was added to a backup before the restore. That token's child later came back without its `parent`, and purged.

**Cause.** Descendants were sought only in the table, which was empty.

**Fix.** They are sought in the table and in the file, until neither adds any.

**Cost.** A flat list from 0.5.0 counts as a chain here too. If that release revoked one of its tokens, a restore revokes the later ones that are still stopped.

**Test.** `a_revocation_that_is_added_to_a_backup_takes_stopped_descendants`.
