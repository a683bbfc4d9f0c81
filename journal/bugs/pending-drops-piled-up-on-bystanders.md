# Drops that piled up while the agent was away removed other pages

**Found by** a model tester of Traffic Server.

**Seen.** 62 of 1,000 unpurged pages were fetched whole, and again at each later purge.

**Cause.** Two pending drops in one cell counted for all its keys. One that found the inbox full of keys to index stayed pending for good.

**Fix.** If a cell has several drops, the reader finds their keys in the inbox. A quarter of the inbox is kept for drops. The gate's layout is unchanged.

**Cost.** A read in such a cell scans the inbox, which is long only while the agent is away. Past 16,384 drops in one absence, the rest can still cost bystanders a fetch.

**Test.** `drops_that_pile_up_while_the_agent_is_away_spare_other_pages`.

The tester's script still fails, since it also counts the pages that are fetched whole during the absence, which an unconfirmed server now does on purpose. Its three later purges dropped no page.
