# Drops that piled up while the agent was away removed other pages

**Found by** a model tester of Traffic Server.

**Seen.** 62 of 1,000 unpurged pages were fetched whole, and again at each later purge.

**Cause.** Two pending drops in one cell counted for all its keys. One that found the inbox full of keys to index stayed pending for good.

**Fix.** If a cell has several drops, the reader finds their keys in the inbox. A quarter of the inbox is kept for drops. The gate's layout is unchanged.

**Cost.** A read in such a cell scans the inbox, which is long only while the agent is away.

**Test.** `drops_that_pile_up_while_the_agent_is_away_spare_other_pages`.

**Past that room.** After 24,000 refetches in one absence, later purges still dropped 26 of 1,000 bystanders. Traffic Server now leaves an old copy in place while the inbox is nearly full, and so needs no drop.
It is unconfirmed by then, so that costs only shared fetches. The test is `test_refetches_beyond_that_room_…`. nginx still overfills the inbox, but there only a page's further variants can be bystanders.

**The tester's script still fails, and no sound fix can pass it.** It counts 1,000 of 1,000 pages as fetched whole during the absence, and none after its three later purges.
Take two histories in which the agent is stopped. In one nothing happens. In the other a page changes under the same `ETag`, and its hard purge is done once the lease has run out.
The gate and the origin's 304 are the same in both, so a cache that keeps the body in the first serves a purged page in the second.

**An attempt shows that nothing else is left.** With modules whose `Trust::usable` sends a strong `ETag` while unconfirmed, the script passes: 0 of 1,000 are fetched whole, and none later.
An unconfirmed Varnish child then also keeps a body that its shield has. But `test_a_publishers_own_bound_holds_…` got the hard-purged page under all three faults, so the change was undone.
The expected failure is `test_an_unconfirmed_child_keeps_a_body_that_is_the_same_as_its_shields`.
