# A search left out a former owner's purge of everything

**Found** by a model tester of the operator's tools. After a host had moved, `history --url` lacked the purge of everything that did purge the page, and said `complete`.

**Cause.** Such purges were kept only for the present owner. Neither the history nor the table records when a host moved.

**Fix.** In part. The answer is no longer called complete, and names the publisher. Listing those purges would be as wrong for the ones after the move.

**What remains.** The table forgets a move after 4,096 changes, or at a restore, and does not see a host that is taken from under another's wildcard. The new owner's purges of everything from before the move are listed.

**Test.** `an_answer_by_id_or_for_a_moved_host_is_whole_or_says_that_it_is_not`.
