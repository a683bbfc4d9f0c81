# Catch-up shared a full link with copies of everything

**Found by** a model tester, with [twelve edges behind one deep queue](catch-up-behind-a-deep-queue.md). `chaos` seed 703742 had shown a lone edge on 1 Mbit/s.

**How it showed.** A backlog that the link carries in 7 s took 24 to 39 s. The edge on 1 Mbit/s never caught up.

**Cause.** The pace had been suspected, and patched three times. But the link was full all along. Counted by kind, half of one real run's 59 MB was chunks, and a third was the push.

| What filled the link | Why | Fix |
|---|---|---|
| The push, to every feeder from two parents, with repeats | A feeder shed its copies only when frames were both late and lost. A deep queue loses none, and one that stands from the heal on is taken for the path. | Catch-up knows the round trip from before the split. Once it meets a deep or overflowing queue, the link is thin until [the backlog is read](catch-up-lingers-after-a-burst.md). |
| Repairs, once for each feeder | The last 1,024 frames of a long gap counted as short, and pulls were repeated after the path's least round trip. | A gap stays catch-up's to the end. On a full link only short gaps are pulled, 250 ms apart. |
| The first requests | Eight feeders began with 44 pieces from each of three logs. Behind that queue the logs seemed silent, and probes asked for five copies. | A window begins at 12 pieces. A probe repeats the request, which is small, before it asks for copies. |
| The first chunks, once for each feeder | Feeders began before they had heard of each other. | One that hears of a higher rank drops its download from a log. |
| On 1 Mbit/s, pieces beyond the link's rate | Each answer was one piece, so four answers could show no loss below 60%. | Loss is judged over 32 pieces. |

Waiting 9 s and not 3 for a neighbour's chunk gained 0.3 s, and was left out.

**Result.** The tester's case took 14 and 15 s at a load of about 110 on 32 cores, and 16, 16 and 19 s at 250 to 490. [The swinging delay](catch-up-when-delay-varies.md) took 3 s. Scripted, one run each:

| Case | Before | After |
|---|---|---|
| The tester's, with 2 s of queue; with 20 ms | 19.6 s; 18.5 s | 10.8 s; 10.5 s |
| Twelve edges, 3 s of queue, no purges meanwhile | 17.9 s | 6.4 s |
| One edge on 1 Mbit/s, with 50 ms of queue | Over 30 s | 17 s |

**Cost.** While catch-up fills a link, its cities get each fresh frame once, so a lost one comes later. A blob of over 12 pieces takes one more round trip from a new source.
[After 90% loss](slow-to-acknowledge-after-heavy-loss.md) intakes became slower still to acknowledge: 12,000 to 17,000 purges were late in six seeds, against 7,000 to 11,000 with the main changes undone.

**A thin link with a deep queue.** On 0.8 Mbit/s with 1 s of queue an edge still took about 50 s. The guess was that hardly a piece arrives to show the queue. That was the lesser cause.
Counted by kind, repairs of several times the link's rate were sent to it. They answered tail-loss probes, each of which fetched again all that the queue held.
So a node whose catch-up fills its link sends no probes. And a queue also shows in the logs' answers to orders, when all are 240 ms late for a second.

| Queue | No probes | And the late answers |
|---|---|---|
| 1 s | 25 s | 22 s |
| 2 s | 51 s | 25 s |

Waiting 1 s between pulls gained under 2 s, and was left out. The cost is that on such a link a dead parent's last frames wait for a digest.

**What remains.** With two feeders the push and its repair take over half of that link, and the city took 42 s or was not done after 60, over four delays. A slightly different script was in time once. Without the late answers it took 43 s or was not done either.
On 1 Mbit/s it takes 21 s, against 36 before. `two_feeders_on_a_link_that_the_push_half_fills_catch_up_late` (a former expected failure) shows it.
Nothing was run on 4,000 processes.

**Tests.** `catch_up_takes_what_the_push_leaves_of_a_link_and_does_not_delay_it` (since [the push came first](../congestion-control.md#what-makes-a-link-thin)), `a_server_on_a_thin_link_with_a_deep_queue_catches_up_in_time` and `a_server_on_a_link_of_one_megabit_catches_up_beside_the_push`, in `crates/protocol/tests/scripted`.

**Since then.** What that expected failure showed has been mended, and the test is `two_feeders_on_a_link_that_the_push_half_fills_catch_up_in_time`.
