# Snapshots that gave up the rest outranked the present intakes

**Found by** a model that fixed an earlier bug of snapshots. It left no script, so three cases were tried.

**Seen.** Snapshots of two removed intakes were started, and told to give up the third.

| They then | After the heal |
|---|---|
| Changed only the publishers | The present intakes report a loss and await an approval. That is right, since the change may have been a revocation |
| Added one intake | Both networks went on, and one server stayed with the snapshots |
| Added two | The present network took the snapshots' roster, and two of its intakes were unlisted |

**Cause.** Rosters were ordered by version, and a give-up makes versions leap.

**Fix.** Rosters are ordered by when their voters were chosen, and only then by version. Within one history that is the same order.

**What remains.** The snapshots still win if they also change who votes, since that is just what the rightful survivors of a give-up do. If their list has grown longer than the present one, they and their servers stay apart, because no node can forget a stream.
Either takes an operator's false word that the other intakes are off. The model of rosters has no give-up, so it does not check this order.

**Test.** `snapshots_that_were_told_to_give_up_the_rest_yield_to_the_present_intakes`.
