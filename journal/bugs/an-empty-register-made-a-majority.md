# An empty register made a majority

A model tester of the core saw a replaced intake on a detour count 6 of 8 servers. These were then shown on real processes, with three intakes.

| Faults | Outcome |
|---|---|
| An edge is cut off. One intake is replaced, and has no direct link to another | Its receipts leave the edge out of their counts and of `lagging`. A change of origin still waits, also there |
| A is down while an edge joins. The edge is cut off, C is replaced, and A returns. B has no direct link to either | A change of origin is `done` at all three while the edge serves the former origin's page. With C only restarted, it waits |
| An edge is cut off, and `history/` is deleted on every intake | The same false `done`, and no intake warns. With only `history.sqlite` deleted, it waits |

**Cause.** The census and the register are copied by questions, which take no detour, while an intake recovers by the protocol, which does. So an intake can vote with an empty register.
[A majority's answers](an-intake-trusted-an-old-register.md) then need not include one that knows the edge, and the others believe its verdict.

**Ways out.** None was built.

| Way | Why not |
|---|---|
| An empty register counts only once enough others have answered it | This should mend the second case. But the mark must be stored and sent, and a new network, a restore and an upgrade all begin with empty registers, so each needs a rule. A mistake would hold receipts for good |
| Send the register by detours | It is over 100 kB for 4,000 servers, and only single datagrams take them |
| Notice that `history/` is gone | That could give a warning, but not the names: no other place has them, and the edge is out of reach. To wait for unknown servers is to wait for ever |

The manual never advised deleting `history/`, but did not warn of it. It now does. The holds of unguarded caches are in that folder too; their loss was not tried.
In the second case `larkspur status` for C exits 1.

**Tests.** `an_empty_intake_and_one_that_missed_an_edge_do_not_wait_for_it` (a former expected failure) in `census/routes.rs`, and `intakes_that_have_all_lost_their_history_folders_…` (a former expected failure) in `reroutes.rs`. None checks the first case's counts.

**Since then.** Those expected failures went with the design that they tested: see [origin leases](../origin-leases.md).
