# A command overwrote a backup that was newer than the table

**Found by** a model, from reading. The test below showed it.

**Seen.** The intakes had lost a revocation that the site folder's `publishers.jsonl` had. The first change that the operator made there replaced the file with the table, so no record of the revocation was left. `publisher pull` had no check either.

**Cause.** Any unedited copy of the same network's table was taken to be older than the table.

**Fix.** A command first copies the file aside, and says so, if it revokes something that the table does not, if its version is higher, or if the versions have leapt since.
Refusing would have stopped backups from following the table, and a leap does not prove that anything was lost.

**Cost.** Each give-up leaves one such copy. A command that refreshes the file now parses the table once more.

**What remains.** If every disk is an unnoticed old copy, no leap follows. A file whose lost changes revoke nothing is then still replaced.

**Test.** `an_empty_disk_beside_one_that_is_given_up_is_held_and_the_newer_backup_is_kept`.

## After a restore from an older backup

A model tester of the operator's tools found that `publisher pull` still replaced a newer backup, unless that had a further revocation. A restore begins another table, and versions were compared only within one.
A backup of another table is now kept whenever its content differs. So the first pull after a restore may leave a needless copy. The test is `a_pull_after_a_restore_from_an_older_backup_keeps_the_newer_one`.
