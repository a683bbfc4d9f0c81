# What else filled a thin site's link

It follows [stubs](stubs.md). All figures are simulated, one run each. Runs in one row are of one build, unless it says otherwise.

**Problem.** In `large` on 1,400 servers, seed 903, eight servers missed at three thin sites of three servers each. One link was offered 131% of its rate at the usual load.

## Wrong guesses

| Guess | Change | Result |
|---|---|---|
| The feeders disagree on whether the site is a stub | The head's view says so, and gives a new feeder the link's rate | Kept, since the fault is real |
| The third server probes another city, and no pacer sees that | At a stub it asks only its feeders | Kept. With the first, Brisbane's p95 went from 152.6 to 151.1 ms, which is within the noise |

With both, seed 903 still had nine misses at four sites, at the newer CPU prices. No lease was lost.

The second feeder first took the head's rate whenever it had none. Beside a head that had measured wrongly, it changed its mind ten times a second. It now takes that rate only until its own first train.

## A feeder that has gone

Each second's bytes showed two links overflowing from the moment at which a feeder left: 123% at the usual load, and 153% in the burst. Those two sites had five of the nine misses.
Parents kept a silent child for 60 s, so that the tree outlasts a split. A successor ended that only at the parents that it chose too. In a small world those are mostly the same, which is why none showed it.

| Option | Verdict |
|---|---|
| A goodbye to each parent | Not built. A crash sends none |
| The other feeder cancels for it | Not built. It would have to know those parents, and a lone server has no fellow |
| **A subscription across a thin link lapses** | It is renewed every 100 ms, or less often under 31 Mbit/s, and lapses after five renewals. After a split such a site's first frames wait for one ask |

The small world has 57 servers, 12 thin sites, and the large world's load for 14 s. At four of those sites a server leaves or crashes.

| Brisbane, 30 Mbit/s, whose feeder crashes | Link, at the usual load | Drops | p95 / p99.9, ms | Leases lost |
|---|---|---|---|---|
| Before | 151% | 9,039 | 184 / 1,363 | 2 |
| The lapse, and a stub drops a former parent once the stream flows | 100% | 286 | 160 / 459 | 0 |
| A later build, with other changes to the push | 109% | 471 | 172 / 319 | 2 |
| That, with spaced second ways | | 0 | 153 / 307 | 0 |

The rule for former parents was not run alone. Athens had been offered up to 113% for 2 s after a cable cut, with eight parents.

## Far thin sites

The other four misses were at Perth and near Brisbane, on 27 and 28 Mbit/s. Such a site has a parent for nearly each stream and way, at a spacing of 1 to 3 ms. The plan of its link counts far too little for so many small datagrams.

| p95, ms | Brisbane, with no crash | Taipei, 79 Mbit/s with spells | Helsinki, 74 with spells |
|---|---|---|---|
| As it was | 151.1 | 152 | 142 |
| Second ways wait 8 ms | 145.2 | 163 | 153 |
| And all come from the hub | 144.7 | 165 | 148 |
| Or first ways wait 4 ms | 144.7 | 167 | 160 |

So the wait goes by the link: 8 ms up to 32 Mbit/s, and 3 ms at 75, which is less than those two sites wait anyway. In seeds 1 to 4 of `thin-sites` the misses went from 3, 1, 3 and 0 to 1, 0, 2 and 2, and in `thin-world` from 2 to 1.

## The farthest sites' routes

In `lossy` on 900 servers, seed 8, São Paulo took Osaka's stream through Anchorage, 4 ms over the direct path. Osaka's intake had 28 children on eight places, and its toll came to 80 ms even for São Paulo.
A late detour counted 64 times over, but only for sites with 10 ms to spare. The others were thought heavy enough without that, and so were outbid.

| Seed 8 | Worst server's p95 | Bytes for each purge and city |
|---|---|---|
| As it was | 150.1 | 292 |
| Both ways may be 2 ms over the fastest | 147.2 | 333 |
| **Only the first way** | 148.2 | 300 |
| That, with 10 ms for the second as for any other site, at the newer prices | 148.1 | 297 |

## What is left

- `large` on 1,400 servers was not run with the lapse, and no seed has been seen without a miss. The cut of the Atlantic was not looked into.
- Under about 30 Mbit/s, a site that is far or loses packets in spells is at the edge of both promises. In `thin-world` Dubai has a p95 of 164 ms and loses its lease. After the burst its link was a quarter idle, and half of the push was sums and second ways.
- Helsinki's p95 in seed 1 of `thin-sites` ranged from 142 to 151 ms among builds that did not touch its spacing, so its test has little margin.
- Nothing leads from the queue that a site sees back to the room that it offers its parents. An overflowing link also passed for ample for 0.4 s.
- The tolls let an intake have three times its places. On real machines that took 86% of its link in the burst.
