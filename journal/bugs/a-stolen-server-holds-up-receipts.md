# A stolen server holds up receipts

**Found by** the project's own review of trust. **Open.**

**Seen.** A server says that its cache is unguarded, and no receipt is done until it is revoked.

**Cause.** No node can tell two histories apart. In one, an honest agent's Varnish has lost its module and serves purged pages. In the other, a thief with that agent's keys sends the same asks. `done` would be false in the first.

**Considered, and not built.** Keys could say whether they are an agent's, so that a built-in edge could not make the claim. The test would pass, but a stolen agent or a join token would have the same power as before. A time limit on the hold is the false `done` that other fixes have just removed.

**What bounds it.** Receipts and the status name the server, and `node revoke` ends the hold.

**Tests.** `known_issue_a_stolen_edge_can_hold_up_every_receipt`, and `a_revoked_edge_holds_up_no_receipt`. A thief's hold on a change of origin has not been looked at.
