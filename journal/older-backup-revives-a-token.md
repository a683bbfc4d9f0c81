# A backup from before a revocation made the token work again

**Found by** the models that wrote the manual, which stated it as a limit.

**Seen.** After a restore the token worked until an operator remembered to revoke it again.

**Cause.** Only the intakes knew of the revocation.

**Fix.** Edges get the hashes of revoked tokens, and keep them past a restore. Intakes ask for them, and revoke each working token that one names. An edge is never sent the hash of a token that works, so a stolen one can revoke nothing.

At first edges kept the list only in memory, and intakes asked three of each city, and only once the versions had shown a loss. A model tester of the core showed that a fourth edge was never asked.
The versions show no loss either if the restored table has passed the edge's number. Now the list is in a file, and every intake asks every edge once. The question names the digests of the lists that it knows, so nearly every answer is empty.

**Still open.** The token works until an edge that has had the revocation is reached, which no rule can mend. Until then the restored intakes have the same backup and hear the same as they would had nothing been revoked, and then the token must work.

**Cost.** 32 bytes more in a revocation, and in each edge's table. An edge writes a file after a revocation. Each start of an intake costs two small calls to each edge.

**Test.** `a_revocation_outlasts_a_restore_from_an_older_backup_with_every_edge_restarted` and `an_edge_that_returns_after_the_restored_table_has_passed_its_version_still_brings_the_revocation`.
`known_issue_a_restore_from_an_older_backup_revives_a_token_until_an_edge_is_reached` shows what is left.
