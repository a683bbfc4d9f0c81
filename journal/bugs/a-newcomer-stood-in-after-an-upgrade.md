# After an upgrade, a newcomer stands in for an edge that is cut off

**Found** by a model tester of upgrades, in [the register of servers](counts-stood-in-for-servers.md). An edge was cut off across the upgrade from 0.3.0, and another joined its city.
A change of origin was `done` while the first served the former origin's page.

**Cause.** The census of 0.3.0 has no names, and its count is a maximum. The newcomer adds a name and leaves the count as it was.

**A failed attempt.** An edge that started with no memory file said that it was new, and filled none of the counts that the register had begun with. That passed the tester's script.
But an edge of 0.2.0 or 0.3.0 seldom leaves such a file. Another model tester showed that a plain upgrade from 0.2.0, or one of all nodes at once, then held each change of origin until every city was forgotten. It was undone.

**Why no fix is possible.** This assumes that nodes go by their data folders and by what they hear, and that an upgrade with every server up needs no `forget`.

| Case | It leaves the same files, and the same messages, as | So |
|---|---|---|
| An edge joins a city while another is cut off, before or after the intakes' upgrade | A city that only ever had the first, restarted on the new release | No change of origin waits for the other. Finish the upgrade of every edge before changing an origin |
| An edge still runs 0.1.0, which had no census and is not heard | A fleet without it | The same. A model tester showed it |
| An edge was stopped cleanly under 0.3.0 | One that is cut off, and asks the former origin | A change of origin waits until `larkspur forget`. That is the only safe answer |

**Three twins are mended.**

| Fault | Fix |
|---|---|
| The register noted where it began up to 0.5 s after the start, and so passed over a change of origin in that time | The first table is counted at once |
| Intakes that got the new release on empty disks took their registers for whole, as a model tester of the operator's tools showed | A peer's empty answer marks the register as begun late |
| An answer that could not be read counted as an empty register, as a model tester read in the code | It counts as none |

**Tests.** `a_newcomer_stands_in_for_a_server_that_only_the_census_knows_of` (a former expected failure) and `an_empty_intake_beside_an_earlier_release_waits_for_the_servers_in_its_census`, in `crates/intake`.
On real processes, `an_edge_that_was_retired_before_an_upgrade_is_waited_for_until_it_is_forgotten` and `an_upgraded_edge_that_remembers_nothing_is_the_one_that_the_census_counted`.

**Since then.** That expected failure went with the design that it tested: see [origin leases](../origin-leases.md).
