# After an upgrade, a new edge stood in for one that was cut off

**Found by** a model tester. An edge was cut off across the upgrade from 0.3.0, and another joined its city. A change of origin and the next purge were `done`, while the first edge served the former origin's page.
**Open**, and no fix was tried.

**Cause.** `Register::unnamed` compares a city's count with all the names heard since the upgrade. The count is a maximum, so a newcomer adds a name and leaves the count as it was.
[Counts stand in for servers](counts-stood-in-for-servers.md) again, since the census of 0.3.0 has no names.

The converse comes from the same comparison. An edge that was stopped cleanly under 0.3.0 holds a publisher's receipts from its first change of origin until `larkspur forget`.

**Test.** `known_issue_a_newcomer_stands_in_for_a_server_that_only_the_census_knows_of`. The converse has none.
