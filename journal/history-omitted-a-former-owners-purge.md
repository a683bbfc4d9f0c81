# A search left out a former owner's purge of everything

**Found** by a model tester of the operator's tools. After a host had moved, `history --url` lacked the purge of everything that did purge the page, and said `complete`.

**Cause.** Such purges were kept only for the present owner. Neither the history nor the table records when a host moved.

**Fix.** In part. The answer is no longer called complete, and names the publisher. Listing those purges would be as wrong for the ones after the move.

**What remains.** The table forgets a move after 4,096 changes, or at a restore, and does not see a host that is taken from under another's wildcard. The new owner's purges of everything from before the move are listed.

**Weighed for the rest, and not built.** Doubting every other publisher's purge of everything would make nearly all searches incomplete. A record could carry its publisher's hosts, but not what others hold under its wildcards. It could carry the table's version, but the table cannot be rebuilt beyond 4,096 changes. A whole fix keeps each host's owners for as long as the history does, which is a new stored format.

**Tests.** `an_answer_by_id_or_for_a_moved_host_is_whole_or_says_that_it_is_not`, and `known_issue_a_host_taken_from_under_a_wildcard_…`, which is expected to fail.
