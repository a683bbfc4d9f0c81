# An intake refuses purges after a heal in a burst

**Found** by a model tester of [the fix for refused purges](a-refused-purge-can-be-undone-at-a-child.md), which caused it. An intake was cut off for 10 s at 40,000 keys a second, 120 ms away and under 10% loss.
After the heal 16 to 52 requests got 503, in four runs of four, and 85 after a split of 65 s. That fix stays, since an old page is worse.

**Cause.** The intake takes about a second of the burst before it misses its majority. Those 500 frames are no longer written off, so a majority must copy them before the next purge is saved.
They are too few for catch-up to begin at once, and pulls take many round trips. New requests wait behind them for up to 2.8 s.

**A failed attempt.** On hearing a majority again, the intake sent those frames to it unasked, three times over and within the repairs' budget.

| | Without | With |
|---|---|---|
| Simulated runs that miss `accepts`, of 32, with three or seven intakes | 32 | 1 |
| Requests refused on real processes, in three runs | 14 to 38 | 0, in four |
| Runs in which a publisher with a 2 s bound lost hits on the majority's side until the burst ended | 0 of 3 | 3 of 4 |
| With six such runs at once, those in which the edges there had had no lease 12 s after the heal | 0 of 3 | 3 of 3 |

The refused frames are in every edge's demand as soon as they are saved. With the attempt, edges were far slower to get them while the burst went on, and the reason was not found.
A fleet that revalidates through a burst is worse than two seconds of refusals at one intake, so it was not kept. 120 seeds of `chaos` did not show that harm.

**Test.** `an_intake_is_slow_to_acknowledge_after_a_split_in_a_burst_under_loss` (a former expected failure), in `lab/sim`.

**Since then.** What that expected failure showed has been mended, and the test is `a_far_intake_acknowledges_in_time_after_a_split_in_a_burst_under_loss`.
