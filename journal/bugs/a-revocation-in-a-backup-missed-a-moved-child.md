# A revocation in a backup missed a moved child

**Found by** a tester of fixes. It is what [an earlier fix](a-revocation-in-a-backup-missed-stopped-children.md) left.

**How it showed.** A child token worked for another publisher than its stopped maker. A `revoked_token` line for the maker was added to a backup. After the restore the child still purged.

**Cause.** A maker that is already revoked is taken to have had its descendants revoked then. That was asked of the file, in which a new line looks like an old one.

**Fix.** Only the table is asked. Files are written without revoked tokens in `stopped_tokens`, so an old revocation finds no family there, and takes no token that was detached before it. The restore revokes the child and goes on. Refusing the file, as a push does, could let another intake's file, without the line, found the table.

**Cost.** Suppose that a publisher was renamed and a child then lost its `parent`. If its former maker is revoked in a backup by hand, the restore revokes the child too, since the file is just as in this bug. `token revoke --file-only` sees the record first, and spares it.

**Test.** `a_revocation_that_is_added_to_a_backup_takes_a_child_that_works_for_another_publisher`.
