# A push after a renaming took a detached token

**Found by** a tester of fixes. It came with [an earlier fix](a-revocation-in-a-backup-missed-stopped-children.md), and is in no release.

**How it showed.** A publisher was renamed, and a push dropped a child's `parent`. A push without the former maker was then refused, and `--force` revoked both.

**Cause.** The table and the file were searched for descendants separately. The file has the former ID's list, but no longer the record with both tokens, which overrules that list.

**Fix.** One search reads both, and a record in either overrules a list in either.

**Cost.** None.

**Test.** `a_token_that_was_detached_after_a_renaming_outlives_its_maker_in_a_push_and_a_restore`.
