# Restores that never came up

A model tester of the operator's tools found five ways to be left without service.

| What happened | Cause | Fix |
|---|---|---|
| One edge's old memory file stopped the restored intakes | Its signed roster outranked theirs | A roster's signature covers its [network](a-restore-used-positions-again.md) |
| After a restore to fewer intakes, edges never joined | They refused a roster shorter than their config's list | An edge takes a new network's roster whole |
| Restored intakes with an `index` waited for a roster from edges whose packet key they lacked | The restore depended on the edges | The restore lists the intakes in their configs. An edge that gets no answer also sends its signed roster, under no packet key. |
| An intake that had been given an `index` did not restart | The first roster was kept only in the config | It is in the log once the intake has recovered |
| An edge never wrote its memory file after one failure | It noted the contents before the write | It tries again, also if the file has gone |

The third was at first mended only by the procedure, though configs that followed the manual of 0.3.0 keep their `index`.
Giving starved edges the first packet key back was dropped on paper, since a replaced intake in a split would then let revoked edges in. The script of the lone intake also runs as a copy, which asks for a one-disk trial.

**Tests.** `a_server_that_remembers_other_intakes_follows_a_restored_network_and_stops_none`, `an_intake_that_is_given_its_index_restarts_from_its_own_log`, `a_failed_write_is_tried_again`,
and `restored_intakes_that_keep_their_index_learn_the_roster_from_an_edge_with_a_later_packet_key`.
