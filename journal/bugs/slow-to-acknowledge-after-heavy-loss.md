# Intakes are slow to acknowledge after heavy loss

**Mostly fixed. Found by** [`chaos`](../intakes-in-chaos.md).

**How it shows.** After 17 s of 90% loss, purges were acknowledged late for a few seconds. None is lost.

**Cause.** Reports get through often enough for a majority, and frames do not. So an intake takes purges and refuses them 2 s later, and its stream is never idle for long enough to write them off.
Frames are saved in order, so all must be copied before the next is acknowledged. With only the last 2 s of that load, none was late.

**Failed attempts.** Each ran on 6 simulated servers at 3,000 purges a second, where 7,000 to 12,000 purges were late before.

| Once a request has timed out | Late purges | Why it was not kept |
|---|---|---|
| Hold new ones until it is saved or written off | 1,613, in one seed | A held purge is not pushed, and servers missed `fast` |
| Refuse new ones until then | 6,800 to 8,100, in four seeds | Little gain |
| After another second, write off all that is unsaved, and refuse its requests | None in four of eight lengths of the loss, and 68 to 977 in the rest | A write-off just after the heal refuses sound requests. Servers missed `fast` in seven of the eight, against none before, and a scripted test of starts failed |

The last one's misses of `fast` seem to be purges that are now acknowledged, and so judged, before edges have found their routes again. That was not shown.

**Fix.** The backlog is only a few megabytes, and the time went in round trips. An intake asked its neighbours first, which lack unsaved frames too, passed over the one log that had them
because it had been silent in the loss, and began each download with 12 pieces. Now an unconfirmed intake does none of that for a chunk that a majority of logs is known to lack.
Confirmed intakes are left out as a precaution, since in a flood their logs lack frames too. One simulated flood showed no harm without that condition.

| Late purges in seeds 0 to 3, before that condition | | | | |
|---|---|---|---|---|
| Before | 13,714 | 18,231 | 13,358 | 13,360 |
| The logs first | 4,863 | 3,521 | 4,481 | 4,097 |
| And a first window of 768 pieces | 966 | 272 | 0 | 85 |
| And silence is not held against a log (**kept**) | 0 | 0 | 353 | 0 |

Reviewing such orders in every round made no clear difference. In one run of the last row a server missed `fast`, as one did in two of eleven other variants.

**Cost.** An intake on a thin link can put up to 768 pieces from each log into its queue before it has seen it, but only for frames that no majority has.

**It grew again.** In 60 seeds the mean of late purges was 252 at 0.6.0 and 400 later, and 2 and 7 seeds had 1,000. The test failed once its seeds had shifted. There were two causes.

- Each intake took in 30,000 tiny frames, and its simulated protocol thread was full for up to 0.8 s. Frames are now sealed 16 ms apart while requests time out, which gave a mean of 236 in 24 seeds.
  Purges that are acknowledged just as such a spell ends wait up to that much longer.
- The loss had passed for a link of 96 kbit/s, and had used up the budget for trains. So one intake paced its records at that for 1.9 s more, and its seed had 2,288 late purges. A train that is 16 times faster than the estimate now renews the budget.

With both, the mean is 159 in 40 seeds, and none has 1,000.

**What remains.** Finding the logs again, ordering, fetching and voting take about five round trips, which from Japan is the whole second. So in some seeds the requests of the first 0.3 s are up to that much late.

**Tests.** `intakes_copy_unsaved_frames_at_once_so_that_few_purges_are_late`, and for what remains `known_issue_intakes_are_slow_to_acknowledge_after_heavy_loss`, in `lab/sim/tests/simulated`.
