# An intake refused purges long after a fault

**Found by** two model testers, of the limits and of the paths between intakes.

**Seen.** After 4 s of a thin link or of slow disks, an intake answered 503 to a whole burst of 40,000 URLs a second, for as long as that lasted. After a cut of 3 s, a request of 1.1 MB got 503 at every try.

**Cause.** Each retry halved the witnesses' pace, and only a batch that was synced in time raised it. At the least pace none was.

**Fix.** [A new pace](../the-pace-of-witnesses.md), which returns with time alone. An intake whose link is thin also measures it every 2.5 s, in place of 5.

**Cost.** Twice the trains on such a link.

**Tests.** `the_peak_and_the_largest_record_get_full_service_within_three_seconds_of_any_fault`, and `the_peak_gets_full_service_within_five_seconds_of_any_fault` in the simulator.
