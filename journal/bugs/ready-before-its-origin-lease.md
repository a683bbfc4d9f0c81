# A cluster was ready before its origin leases

`a_receipt_waits_for_a_cut_off_city_until_it_is_barred` failed once under load, since a read gave something that was not a page.

A built-in edge gets its first origin lease after its first confirmation, and `up` waited only for the confirmation. The test cuts off the farthest city at once.
An edge with no origin lease answers 503 when its confirmation ends, as one that starts in a split does. Six clusters that were split as soon as they were ready gave that 503 once.

| Option | Verdict |
|---|---|
| An edge is not ready until it has the lease | No. A lease must be written to most intakes' disks, so full disks would keep a new edge out of service that could give hits |
| Have the test wait | No. Every test and user that begins with a split has the same race |
| **The status says `awaits_origin_lease`, and the lab's start waits for that** | Chosen. The test is unchanged. Six more clusters gave no 503 |

That left production as it was: an edge that was cut off in about its first second answered 503. So the first option was taken after all, with a limit that meets its objection.
For its first 10 s a built-in edge fails `/readyz`, on both ports, until it has the lease. After that, a confirmation is enough.

**Tests.** `a_new_edge_is_not_ready_before_its_origin_lease`, for each port. Both failed before.
