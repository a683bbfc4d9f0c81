# A search left out a former owner's purge of everything

**Found** by a model tester of the operator's tools. After a host had moved, `history --url` lacked the purge of everything that did purge the page, and said `complete`.

**Cause.** Such purges were kept only for the present owner. Neither the history nor the table records when a host moved.

**Fix.** In part. The answer is no longer called complete, and names the publisher. Listing those purges would be as wrong for the ones after the move.

A model tester of that fix found the same for its tags, with `--url` and `--tag`. They now count too, and so does a publisher that has a wildcard over the host.

**Cost.** Under another's wildcard, an operator's search exits 1 if that publisher purged everything in its time.

**What remains.** The table forgets a move after 4,096 changes, or at a restore. The new owner's purges of everything from before the move are listed.

**Weighed for the rest, and not built.** Doubting every other publisher's purge of everything would make nearly all searches incomplete. A record could carry its publisher's hosts, but not what others hold under its wildcards. It could carry the table's version, but the table cannot be rebuilt beyond 4,096 changes. A whole fix keeps each host's owners for as long as the history does, which is a new stored format.

**Tests.** `an_answer_by_id_or_for_a_moved_host_is_whole_or_says_that_it_is_not`, `a_search_owns_up_to_the_tags_…`, and `a_restore_forgets_a_hosts_former_owner_…`, which was expected to fail.

**Since then.** What that expected failure showed has been mended, and the test is `a_restore_keeps_a_hosts_former_owner_and_so_its_purge_of_everything`.
