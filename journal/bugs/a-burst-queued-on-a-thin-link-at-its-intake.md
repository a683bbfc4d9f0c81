# A burst queued on a thin link at its intake

**Found by** a review of the tests. `a_burst_fits_through_a_thin_link_at_its_intake` had passed, and became an expected failure with [waiting by slack](../waiting-by-slack.md).

**Seen.** In `thin-hub` on 200 servers for 1 s, the p95 was 11.6, 7.2, 9.0, 10.1, 9.7 and 8.3 ms over the floor in seeds 0 to 5, on a limit of 8. Six servers missed in seed 0.

**Cause.** There were two.

- A burst after a lull begins dear. Each batch has a sum, and by the bytes both still go in fragments, since no path has been probed. The link of 150 Mbit/s was offered 208 in the first 50 ms, and about 130 later. Only answers that were 20 ms late led to a train, so the link was found thin after 420 ms.
- Far sites spend their slack on waits. With no thin link at all, seed 0 was 7.9 ms over the floor, so any queue broke the limit.

**Fix.** An intake asks for a train when its site's push passes 25 Mbit/s, and believes the first exact one until others overrule it. The link was then found after 32 ms.
Its second ways pause for 250 ms, since no pacer has counted the queue. While the burst lasts, the stream's routes begin at a cost of 8 ms, which narrows the far sites' spacings.

The six seeds now give 7.4, 6.2, 7.1, 7.8, 7.5 and 6.2, and no server misses. The margin is small.

| Tried, with ms over the floor from seed 0 on | |
|---|---|
| Only a train at the start of the burst, judged as before | 11.7 |
| Only sealing a frame as soon as it is full, since sums are as long as the longer of two uneven frames | 9.8, with as many bytes of sums |
| Only a cost of 16 ms, and the most urgent children served first | 10.8 |
| The first train and the pause, the urgent first, and no cost | 8.1, 7.5, 7.7 |
| And sums capped at 40% | 7.7, 7.6, 7.8 |
| The fix, with the urgent first | 6.9, 6.5, 6.7 |
| The fix, but waiting for a second train | 7.8, 6.2, 7.2, 8.1 |

**Cost.** One train for each intake and burst. In a burst over a thin link far sites wake more often, and their smaller datagrams fill more of that link. If the first train's sender has the thin link, the intake is wrong for two more trains, and second ways pause needlessly.

**The fix caused two bugs,** which other tests found. An intake took the train of a site on 5 Mbit/s for its own link, and refused purges in 2 of 6 seeds of `one_bad_region_slows_nobody`. And starved feeders' trains passed for thin links at most intakes,
which refused a healthy load in 2 of 16 seeds. A single train now counts only in a burst's first 250 ms, and not from a sender that knows its link to be thin. No seed of 12 and 24 then had a refusal, and the six above gave 6.4 to 7.9.
That count was blind to refused attempts, and `servers_that_all_run_short_of_processor_time_get_nobodys_usual_load_refused` still failed: several starved senders' trains agreed.
A node that is behind now sends no train. In 28 seeds the intake then never went by a thin link, where it had in 1 of 12.

`an_intake_on_a_thin_link_feeds_fewer_cities` then failed. Its rig's steps of 1 ms hid the link from every train, so it had passed on a moment in which children had left, before all nine came back.
It now takes steps of 100 µs, and the children must stay away. Three or fewer are left after 0.3 s, and without the fix after 0.8.

**Test.** That test, with its former limit, and `a_burst_heeds_its_first_thin_train_and_the_next_ones_can_overrule_that`.
