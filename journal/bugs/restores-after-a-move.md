# Two restores never came up once an intake had been moved

**Found by** model testers of the core and of the operator's tools, each of whom found both.

| Seen | Cause | Fix |
|---|---|---|
| A restore to the first intakes, begun within 7 s of the stop, waited for the lost successor | An edge that still had a lease showed a roster without one of them, and they took that for the network at work | An edge's word counts only once older leases have run out, or if a blank peer has the same voters |
| The way back from a start on empty folders left an intake unlisted | The manual takes `index` out, so its index was its place in the list, while it went by its table's roster | A config without `index` takes the one that its table records for its city |

Waiting out the leases alone was tried first. It stranded wiped intakes whose configs list a removed one, beside an added one, which a scripted test showed.

**Cost.** An empty intake whose config lists a removed one, and that no intake reaches, waits 9 s for an edge's roster.

**Tests.** `a_restore_to_intakes_of_which_one_was_removed_does_not_go_by_a_lease_from_the_lost_ones` and `intakes_that_have_only_their_tables_find_their_indexes_in_them`.
