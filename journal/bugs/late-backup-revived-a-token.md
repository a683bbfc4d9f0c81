# A backup that came after the restore revived a token

**Found by** a model tester of restores. The intakes were restored on their first publishers file, and the saved one came later. A token in it that a running edge had seen revoked worked until an intake restarted.

**Cause.** Each edge is asked once, and only the hashes that worked at that moment were kept.

**Fix.** An intake keeps the hashes that edges name, and checks them against each new version.

**Cost.** The token works for about a second. An intake keeps up to 200,000 hashes from edges, so that a stolen one cannot fill its memory. Further ones are checked only when named.

**Test.** `a_backup_that_comes_after_the_restore_revives_no_token_that_an_edge_saw_revoked`.
