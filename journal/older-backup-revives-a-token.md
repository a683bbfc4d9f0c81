# A backup from before a revocation made the token work again

**Found by** the models that wrote the manual, which stated it as a limit.

**Seen.** After a restore the token worked until an operator remembered to revoke it again.

**Cause.** Only the intakes knew of the revocation.

**Fix.** Edges get the hashes of revoked tokens, and keep them past a restore. Intakes that find changes lost ask up to three edges of each city, and revoke each working token that one names. An edge is never sent the hash of a token that works, so a stolen one can revoke nothing.

**Cost.** 32 bytes more in a revocation, and in each edge's table. This is a partial fix: the token works until an edge has been asked, and if every edge has restarted too, nothing in the network knows of the revocation.

**Test.** `intakes_that_lost_a_revocation_say_so_until_the_operator_has_checked`. `known_issue_a_revocation_outlasts_a_restore_from_an_older_backup_with_every_edge_restarted` shows what is left.
