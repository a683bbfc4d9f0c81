# Counts stood in for servers, and publishers for hosts

**Found by** two model testers, of the core and of the operator's tools, in the fix for [a cut-off edge that asks a former origin](cut-off-edge-asks-former-origin.md).

| Seen | Cause |
|---|---|
| `done` while a cut-off edge served the former origin's page, once another edge was added to its city | A city had had a version when as many servers had it as the census counted |
| The same once an intake was added or emptied | It counted only whom it heard, and its verdict was merged into the others' |
| The same once the host had moved to another publisher, or from under a wildcard | The change was noted for a publisher, and a dropped wildcard was looked up by its own name |
| After an upgrade, a change of origin from long before held receipts for good | The old census had no versions, and a city that lacked a server never got one |
| A city that did not exist, after an upgrade | The census had gained a field, which 0.3.0 read as the length of the next name |

**Fix.** Intakes keep a register of servers by name, with the last change of origin that each has said it has. A server leaves it by its goodbye, a revocation or `larkspur forget`.
They merge it under a question of its own, and a new process trusts it once a majority has answered. The census is as in 0.3.0 again, and the command waits on the same register as receipts.
A host brings its former owner's last change with it, and a newly listed host is matched against dropped wildcards.

**Cost.** A new file, `history/servers`, and a question a second for each pair of intakes. A server that was killed and replaced under another name holds a later change of origin until it is forgotten or revoked.
One that was stopped cleanly no longer does. One that has been silent since before the upgrade is not in the register, and a model tester showed that no change of origin waited for it. So a register that begins beside an older census notes the last change by then.
A city that has fewer names than its count has had no later one (`so_does_the_census_alone`). There an edge that moves to another city needs `larkspur forget` too.
The question takes no detour: see [when an intake trusts its register](an-intake-trusted-an-old-register.md).

**Test.** `a_newcomer_or_an_empty_intake_does_not_end_the_wait_for_an_edge_that_is_cut_off`, those in `census/register.rs`, `counts_travel_as_they_do_in_0_3_0`, `a_change_of_origin_follows_its_host_to_another_publisher` and the one after it.

A newcomer can still [stand in for a server that only the census knows of](a-newcomer-stood-in-after-an-upgrade.md).
