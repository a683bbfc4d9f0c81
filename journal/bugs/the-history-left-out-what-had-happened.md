# The history and the audit record did not say what had happened

**Found by** a model tester of the clients of 0.5.0.

| Seen | Cause | Fix |
|---|---|---|
| The receipt and the history omitted `{"all":true}` in the middle of a stream of lines | It was looked for only at either end of the keys | It is looked for anywhere, which mends stored records too |
| A purge that took effect after a 503 was in no history, which said `complete` | Only acknowledged requests were recorded | Each request that the protocol refuses is recorded as not acknowledged |
| A refused change of intakes was in the audit record | The note was saved before the check | The change is checked first |
| `history` exited 0 when it gave up after 200 pages | It made no warning of that | It warns, and exits 1 |

Nothing tells whether a refused request took effect, and some that are listed never entered the log. So such a record is never `done`, and its ID is issued to no publisher and has no receipt.

**Cost.** The history has a new label, which 0.5.0 passes over: during an upgrade, an older intake lists such a request as acknowledged.

**Left.** A change of intakes that passes its check and is refused a moment later still has its note, which says only that it was asked for.
A request of over 10,000 readings is saved in parts, and has no record if its sender hangs up or its token is revoked between two.

**Tests.** Those in `crates/intake/tests/daemon/records.rs`, and `a_purge_that_got_503_but_may_take_effect_is_listed_with_no_receipt`. The last row has none.
