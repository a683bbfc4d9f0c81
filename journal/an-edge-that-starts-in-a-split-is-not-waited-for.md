# An edge that starts in a split is not waited for

**Found** by a model tester, in [the register of servers](counts-stood-in-for-servers.md). An edge stopped cleanly, and started while it and one intake were cut off.
The origin changed, and receipts said `done` while the edge served the former origin's page. A new edge does the same. Before the register, the census still counted the one that had stopped.

**Cause.** The edge takes the table from the cut-off intake, which alone knows of its process.

**Open,** and not tried. To wait for servers that said goodbye would hold each change of origin after a fleet shrinks, and miss the new edge. To ask no origin until it is
first confirmed would take such an edge out of service for the whole split.

**Test.** `known_issue_an_edge_that_starts_in_a_split_is_waited_for`.
