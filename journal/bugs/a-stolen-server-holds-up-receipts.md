# A stolen server holds up receipts

**Found by** the project's own review of trust. **Open.**

**Seen.** A server says that its cache is unguarded, and no receipt is done until it is revoked.

**Cause.** No node can tell two histories apart. In one, an honest agent's Varnish has lost its module and serves purged pages. In the other, a thief with that agent's keys sends the same asks. `done` would be false in the first.

**Considered, and not built.** Keys could say whether they are an agent's, so that a built-in edge could not make the claim. The test would pass, but a stolen agent or a join token would have the same power as before. A time limit on the hold is the false `done` that other fixes have just removed.

**What bounds it.** Meanwhile other servers get each purge within 150 ms and keep their leases, and changes to the publishers come into force within a second. Every intake's receipt names the server, and `node revoke` ends the hold, on earlier purges too.

**A change of origin** has two such histories as well. An honest server is cut off and still asks the old origin, or a thief falls silent. Either is waited for until its origin lease has run out, which `an_edge_that_is_cut_off_asks_origins_…` holds to 80 minutes. No test has a thief that goes on renewing that lease.

**Tests.** `known_issue_a_stolen_server_can_hold_up_every_receipt`. The bound is in `a_false_claim_delays_no_purge_or_change_…` and `a_revoked_server_holds_up_no_receipt`.
