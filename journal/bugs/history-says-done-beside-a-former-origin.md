# The history said `done` while an edge could ask a former origin

**Found by** the model that made receipts wait for such an edge.

**Seen.** The receipt was open, and the history gave the same purge `done` and a time.

**Cause.** `done` was worked out in two places, and the history's marks were for all publishers at once.

**Fix.** `done.rs` in the intake answers for both. Each row of marks names the publishers for whom it does not hold, and their purges are done when a receipt would be.
Holding the marks back would have made every other publisher's times late.

**Cost.** Such a purge never gets a `done_at`, since finding it would mean reading a row for each second of the wait. An earlier release reads the new rows, and passes the names over.

**Test.** `no_receipt_is_done_while_an_edge_may_ask_a_former_origin` and `a_purge_is_not_dated_done_while_its_publishers_receipts_are_held`.
