# Restores that never came up

A model tester of the operator's tools found five ways to be left without service.

| What happened | Cause | Fix |
|---|---|---|
| One edge's old memory file stopped the restored intakes | Its signed roster outranked theirs | A roster's signature covers its [network](a-restore-used-positions-again.md) |
| After a restore to fewer intakes, edges never joined | They refused a roster shorter than their config's list | An edge takes a new network's roster whole |
| Restored intakes with an `index` waited for a roster from edges whose packet key they lacked | The restore depended on the edges | The restore lists the intakes in their configs, and asks nothing of the edges |
| An intake that had been given an `index` did not restart | The first roster was kept only in the config | It is in the log once the intake has recovered |
| An edge never wrote its memory file after one failure | It noted the contents before the write | It tries again, also if the file has gone |

The third is mended by the procedure: configs that keep their `index` still wait if an edge was ever revoked. The tester's script passes as a copy whose restore follows the new step 2.
Giving starved edges the first packet key back was dropped on paper, since a replaced intake in a split would then let revoked edges in. The script of the lone intake also runs as a copy, which asks for a one-disk trial.

**Tests.** `an_edge_that_remembers_other_intakes_follows_a_restored_network_and_stops_none`, `an_intake_that_is_given_its_index_restarts_from_its_own_log`, `a_failed_write_is_tried_again`,
and `known_issue_restored_intakes_that_keep_their_index_wait_if_an_edge_was_ever_revoked`.
