# A moved host was served stale from its former owner

**Found by** a model tester who checked a record of requests.

**Seen.** A host moved away from a publisher with `serve_stale_s = 60`. The move got 200 after 8.7 s, and cut-off servers served the former owner's page for 51 s more.

**Cause.** Receipts waited for former graces, and changes did not. A change of origin noted no former grace at all.

**Fix.** A change waits for the former graces of the publishers that it names, and asks the protocol the same question as a receipt does. A new origin notes a former grace too.

**Cost.** With a server out of touch, a change to such a publisher's hosts or origin, or a lower setting, is in force only after 1.1 times the setting. Otherwise it takes under a second more.

**Tests.** `a_host_has_not_moved_while_a_server_may_serve_its_former_owners_copies_stale` and `a_change_waits_for_the_grace_of_the_copies_that_it_rules_out`.
