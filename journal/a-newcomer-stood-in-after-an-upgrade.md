# After an upgrade, a newcomer stood in for an edge that was cut off

**Found** by a model tester of upgrades, in [the register of servers](counts-stood-in-for-servers.md). An edge was cut off across the upgrade from 0.3.0, and another joined its city.
A change of origin was `done` while the first served the former origin's page.

**Cause.** The census of 0.3.0 has no names, and its count is a maximum. The newcomer added a name and left the count as it was.
The new test showed a twin. The register noted where it began at its first count with a table, up to 0.5 s after the start, and so passed over a change of origin in that time.

**Fix.** The register keeps the counts that it began with. An edge that starts with no memory file says so by a spare bit, until 10 s after its first confirmation.
If its city still lacks names then, it fills none of those counts. The first table is counted at once.

A model tester of the operator's tools found a third. Intakes that got the new release on empty disks had no census at their first count, and so took their registers for whole. A peer's empty answer now marks the register as begun late.

**Cost.** An edge with no `data` that is down or cut off across the upgrade, and is then restarted, passes for a newcomer. Its city then needs `larkspur forget` before a change of origin can finish.

**What no fix can mend.** This assumes that the intakes go by their disks and by what they hear, and that an upgrade with every server up needs no `forget`.

| Case | It leaves the same census, and the same messages, as | So |
|---|---|---|
| An edge was stopped cleanly under 0.3.0 | One that is cut off, and asks the former origin | A change of origin waits until `larkspur forget`. That is the only safe answer |
| An edge of 0.3.0 joined a city while another was cut off, and that one stays so through the upgrade | A city that always had only the first | No change of origin waits for it. Finish the upgrade of every edge before changing an origin |
| An edge still runs 0.1.0, which had no census and is not heard | A fleet without it | The same. A model tester showed it |

**Tests.** `after_an_upgrade_a_newcomer_does_not_stand_in_for_an_edge_that_is_cut_off` and `an_edge_that_was_retired_before_an_upgrade_is_waited_for_until_it_is_forgotten` on real processes.
In `census/register.rs`, `a_newcomer_does_not_stand_in_for_a_server_that_only_the_census_knows_of` and `known_issue_a_server_that_the_census_of_0_3_0_missed_is_not_waited_for`.
In `census/routes.rs`, `an_empty_intake_beside_an_earlier_release_waits_for_the_servers_in_its_census`.
