# A restarted edge passed for a newcomer

**Found** by a model tester of the core as a lead, and then shown on real processes. An edge was cut off across a change of origin. One intake was replaced, and reached the others only by a detour.
The edge restarted, was heard for a second over a slow link, and was cut off again before the table had arrived. Once the intakes were linked again, all said `done` while it served the former origin's page.

**Cause.** An intake takes a process with no table, of a server that its register lacks, for a newcomer, which asks no origin until it is confirmed. So it credits it with every change so far, and a merge keeps the higher version.
But this edge had a record of its routes, and went by its file.

**Fix.** Only the edge knows which it is. While it has a record and no table, its asks carry [the bit](an-edges-record-and-its-disk.md) that keeps the register from crediting it.

**Cost.** An intake that has never heard such an edge holds the receipts of publishers that have changed their origin, until the edge has the table or a peer's register names it.

**Tests.** `a_later_process_is_behind_until_it_has_a_table_unless_it_is_a_newcomer` in `registration.rs` fails without the fix. `nor_by_an_intake_that_has_never_heard_it_…` in `census/register.rs` covers the intake's side.
