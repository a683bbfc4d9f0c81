# A cut-off edge served the former origin's page after `done`

**Found by** a model tester of the operator's tools.

**Seen.** `publisher set --origin` said that it was in force everywhere, a purge was `done`, and the edge went on passing on the former origin's page.

**Cause.** An edge with no lease asks the origin, and takes that from a table which may be old. It cannot know, so only refusing every read in every split would stop it.

**Fix.** Nothing claims otherwise any more. The table notes each version that gives a host another origin, and the census notes the version that each city had when all its servers were last heard. Until every city has had it, that publisher's receipts are not done, and the command exits 1. The first attempt still failed, since the census passed over an edge that was cut off just after it came. A new city now counts as one server at once.

The census has since made way for [a register of servers by name](counts-stood-in-for-servers.md).

**Cost.** A server that is dead or cut off at such a change holds that publisher's receipts until it returns or its city is counted afresh with `larkspur forget`. The edge itself still asks the former origin meanwhile. A further edge of a known city that is cut off in its first seconds is not counted.

**Test.** `no_receipt_is_done_while_an_edge_may_ask_a_former_origin` and `a_publisher_is_rerouted_only_when_one_of_its_hosts_has_had_another_origin`.
