# The way back from a mistaken start kept changes of origin done

**Found by** a model tester of the operator's tools.

**Seen.** Intakes started on empty folders by mistake, took an old file, and leased out a former origin. One edge was cut off, and the real folders were put back. A receipt said `done` while that edge served the former origin's page.

**Cause.** A new network that kept the table also kept the version through which changes of origin were done. A backup did the same, by listing only the changes that were still open.

**Fix.** A new network starts with nothing done. A backup lists every publisher that has had another origin, and each one's longest former `serve_stale_s`, which a restore used to forget.
If only a minority of the folders came back, the empty intakes took the network for a first one with no earlier leases. An intake now concludes that only if it has installed version 1 itself.
A kept table that is still at version 1 escapes this rule.

**Cost.** After a restore or the way back, those publishers' receipts stay open for 80 minutes, or for their former grace.

**What stays assumed.** Take two histories with the same backup. In one nothing changed afterwards. In the other an origin changed, an edge was cut off, and the origin changed back.
The restored intakes and every server in reach can be the same in both. Only holding every publisher's receipts for 80 minutes after each restore would cover that, and it was not done.
So the approval still vouches that lost changes have been repeated. The harm ends with the edge's origin lease, as `an_edge_that_is_cut_off_asks_the_origin_for_its_lease_and_then_refuses` shows.
`a_restore_waits_for_no_origin_that_came_and_went_after_its_backup` (a former expected failure) plays the second history.

**Tests.** `no_change_of_origin_stays_done_on_the_way_back_from_a_mistaken_start`, `empty_intakes_that_are_handed_a_kept_table_take_it_for_no_first_networks` and `a_backup_tells_every_later_restore_what_servers_may_still_go_by`. The model breaks without `NewNetworkReleasesAnew`.

**Since then.** What that expected failure showed has been mended, and the test is `a_restore_waits_for_an_origin_that_came_and_went_after_its_backup`.
