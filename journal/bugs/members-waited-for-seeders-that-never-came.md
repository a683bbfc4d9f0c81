# Members waited for seeders that never came

**Found** on 4,000 real servers. Just after Europe's split healed, most of Auckland, which was never cut off, waited 6 to 7 s for one chunk of 16 kB,
and a dozen servers lost their leases. In that run or the one before, Brisbane, Cape Town, Nairobi, Perth and part of Rio waited 5 to 6 s in the same way.

**Cause.** Only the logs offered the chunk. A member added four head starts to its place there for the seeders, whom it does not know.
But members on the feeders' hosts are never seeders, and Auckland has no other host. A city's seeders may also have no need of the chunk.
A head start is 200 ms and eight round trips, so at 150 ms from the logs even the first in turn waited 5.6 s for nobody.

The feeders had caught up, so they held those frames. An edge offers nothing of its history below a late frame that it did not keep, which is most likely why they declined. Their events do not say.

**Fix.** That wait only saves copies, so it is now in proportion to the catch-up: none under 12 chunks, and all four head starts from 48.
The size is the most that was wanted at once, so the end of a large catch-up is unchanged.

In the crate's tests, with twelve servers on each host, feeders that decline, and the logs 150 ms away. Each cell has the time, and the copies that the logs sent.

| Hosts | Chunks | Before | After |
|---|---|---|---|
| 2 | 1 | 7.2 s, 2.0 | **1.1 s**, 2.0 |
| 5 | 1 | 1.5 s, 1.0 | 1.5 s, 3.0 |
| 5 | 11 | 1.8 s, 1.2 | 1.7 s, 3.7 |
| 5 | 12 | 1.5 s, 1.2 | The same |
| 5 | 200 | 2.9 s, 1.01 | The same |

With no such wait at all, the last row took 3.7 copies.

**Cost.** In a catch-up of under 12 chunks, each host may take its own copy of what the feeders decline.
A large one that the feeders decline still begins four head starts late in a city without seeders.

**Tests.** In `crates/catch-up`: `members_soon_read_a_chunk_that_their_feeders_decline` and `members_leave_a_backlog_that_their_feeders_decline_to_the_seeders`.
