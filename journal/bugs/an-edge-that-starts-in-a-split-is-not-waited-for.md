# An edge that started in a split was not waited for

**Found** by a model tester, in [the register of servers](counts-stood-in-for-servers.md). An edge stopped cleanly, and started while it and one intake were cut off.
The origin changed, and receipts said `done` while the edge served the former origin's page. A new edge did the same.

**Cause.** The register was meant to list all who may ask an origin, but nothing held an edge to it. An edge went by any table that it could get.
A model tester of the core, and reading, found a twin: an edge that had had a change of origin could restart and go back to the former one, from its file or a cut-off intake.
The register also credited a restarted edge that had no table yet with the newest.

**Fix.** One rule: an edge asks an origin only while a change of origin would wait for it. That is from its first confirmation until its goodbye, and by no table older than the routes that it last told of.
It keeps that in `edge-routes.json`, which it writes before it tells of new routes, and deletes before its goodbye. An edge that is stopped while cut off keeps the file and says no goodbye.
So one that is killed, or restarted in a split, still serves through the origin. Its publishers file stands in only if that has those same routes.

| Way | Why not |
|---|---|
| Ask no origin until confirmed, after every start | A reboot in a split, or in an outage of the intakes, would take a sound edge out of service |
| Wait for servers that said goodbye | It holds each change of origin after a fleet shrinks, and misses the new edge |
| Let whoever hands over a table speak for the newcomer | It can heal before the newcomer does, and a dead intake would hold receipts |

**Cost.** An edge that is new, has no `data`, or left cleanly answers 503 until it is first confirmed. The majority cannot know of such an edge, so nothing else keeps `done` true.
A start holds its first readers until then, for up to 2 s. A change of hosts or origins costs each edge one synced write.

**What is left.** A copy of `data` that is put back brings back an old record. An edge that is cut off in the moment between its first grant and the intakes' word of it to each other is known only to its grantor.

**Test.** In `reroutes.rs`: `an_edge_that_nobody_waits_for_asks_no_origin_until_it_is_confirmed` and `a_restarted_edge_does_not_go_by_a_file_with_a_former_origin`, which fail without the fix,
and `an_edge_that_restarts_in_a_split_asks_the_origin_and_is_waited_for`. Also those in `registration.rs` and `a_restarted_server_is_not_credited_with_a_table_that_it_has_yet_to_get`.
