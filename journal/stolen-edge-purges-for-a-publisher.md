# A stolen edge can purge for a publisher that has a `purge_from`

**Found by** the model that wrote the page on security, as a limit.

**Seen.** With an edge's keys, a thief vouches for one of the publisher's addresses. It could also use up the publisher's rate that way, so that its real purges got 429.

**Cause.** A `PURGE` with no token has only its TCP address to show, and only the edge sees that. A false word and a true one are the same bytes at the intake.

**Fix.** In part. Purges on an edge's word have an account of their own, so those with a token or sent straight to an intake are not held up. A publisher that uses both ways gets its rate twice.

The rest is open. Redirecting the sender to an intake would lose the purges of every client that follows no redirect, and refusing all such purges would end `purge_from` at edges.
The thief's other powers have the same root. An edge must apply a purge before it is proven, to be fast, and only an edge can tell that its cache is unguarded.

**Test.** `they_do_not_use_up_the_rate_of_the_publishers_own`, and `known_issue_they_are_taken_until_the_edge_is_revoked`.
