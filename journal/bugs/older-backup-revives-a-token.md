# A backup from before a revocation made the token work again

All that follows has since been replaced by [an operator's approval](../restores.md).

**Found by** the models that wrote the manual, which stated it as a limit.

**Seen.** After a restore the token worked until an operator remembered to revoke it again.

**Cause.** Only the intakes knew of the revocation.

**Fix.** Edges get the hashes of revoked tokens, and keep them past a restore. Intakes ask for them, and revoke each working token that one names. An edge is never sent the hash of a token that works, so a stolen one can revoke nothing.

At first edges kept the list only in memory, and intakes asked three of each city, and only once the versions had shown a loss. A model tester of the core showed that a fourth edge was never asked.
The versions show no loss either if the restored table has passed the edge's number. Now the list is in a file, and every intake asks every edge once. The question names the digests of the lists that it knows, so nearly every answer is empty.

**Second fix.** This entry used to say that no rule can mend the time before an edge is reached, since "then the token must work". A model reviewer showed that it need not: an intake may answer 503.
On real processes, with the edge running throughout, the token worked for 0.21 to 0.29 s after each restore, because intakes took tokens first and asked afterwards.
An intake that starts with no table and gets one from a pulled file, or that starts on a copied folder, is now not ready and takes no token until it has asked.
That ends 2 s after its table is first confirmed, if every edge that has joined has answered and what they named is revoked, and otherwise after 5 s. So no edge can prolong it, and a restore needs none.

That first knew a restore by a pulled file at version 1. A model tester of the table showed that with a large file an edge's claim comes first, and takes that number. [Either sign counts now](a-restored-history-looked-whole.md).

**Still open.** The token works until an edge that has had the revocation is asked, if none was in those seconds. Waiting for such an edge without limit would mend that unless all of them missed it, but a restore with no edge left would never come up.
Nor is there a wait if nothing shows a restore: the file was never pulled or changed by a command on a running network, it is put in place seconds after the intakes began with an empty one, or whole disks come from snapshots.
The wait is not on disk, so an intake that is restarted within it skips the rest.

**Cost.** 2 to 5 s without purges after a restore, at the first start on a moved folder, and at an empty intake of a network that was once restored. 32 bytes more in a revocation, and in each edge's table. An edge writes a file after a revocation. Each start of an intake costs two small calls to each edge.

**Test.** `a_revocation_outlasts_a_restore_from_an_older_backup_with_every_edge_restarted` and `an_edge_that_returns_after_the_restored_table_has_passed_its_version_still_brings_the_revocation`.
`a_token_that_was_revoked_after_the_backup_never_works_after_a_restore`, and the two beside it.
`a_restore_from_an_older_backup_revives_a_token_until_an_edge_is_reached` (a former expected failure) shows what is left.

**Since then.** What that expected failure showed has been mended, and the test is `a_token_that_was_revoked_after_the_backup_never_works_though_no_edge_is_left`.
