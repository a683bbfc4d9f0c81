# Refused requests shared an ID across restarts

**Found by** a model tester's check of a record under power cuts. It was never released.

**Seen.** The history listed two requests that had got 503 under one ID.

**Cause.** Each process counted its refusals from 0.

**Fix.** It counts on from a random one of 2^48 numbers. A count on disk would repeat after a new or restored disk.

A search by such an ID also gave 404, since it was signed for nobody. It is now signed for its publisher under a name that no receipt accepts.

**Tests.** `a_refused_requests_id_is_used_by_no_other_run` and `refused_requests_are_found_by_ids_that_no_restart_repeats`.
