# Acknowledgements against their floor

**The problem.** In the brief's world a round trip to a majority takes 86 ms at the median, and an acknowledgement took 109. The goal is 95, and 150 at p95.

An intake [spaced its commits](wake-ups.md#step-2-the-intakes-syncs) by up to 12 ms, and sent one vote for each. So a frame waited 6 ms for the disk, and a lost vote 12 ms for the next.

## Options

`sim lossy` with 200 servers in the brief's world, at 3,000 purges a second and 10% loss. One seed, and each row changes only what it names.

| Commits at most every | A second copy of each vote | p50 / p95, ms | An intake's mean CPU | Wide-area bytes for each purge and city |
|---|---|---|---|---|
| 12 ms | No | 109.0 / 172.7 | 23% | 339 |
| 12 ms | Yes | 108.0 / 171.9 | 24% | 350 |
| **4 ms** | **No** | **103.9 / 169.3** | **25%** | **350** |
| 4 ms | Yes | 102.8 / 169.1 | 28% | 372 |
| 2 ms | No | 102.8 / 169.1 | 29% | 356 |
| No limit | Yes | 100.8 / 168.4 | 35% | 384 |

One commit for each beat takes 5 of the 8 ms that there are to take, for a sixth of the cost. The protocol's thread wakes on that beat anyway.
Intakes whose majority is near still commit at once, so that a serial client is not slowed.

**Wrong guess:** that lost votes were most of the gap, since three must all arrive. A second copy gains 1 ms.

## What is left

With no spacing and every vote doubled, the median is still 14 ms over its floor. That was not split by measurement. It holds up to 2 ms of framing, 1 ms of syncing,
the beat on which far frames and votes are read, the repair of a lost frame, and the wait for the slowest of three. The p95 is that of the farthest intake, and falls only with a faster route for its votes.

[Routes by tolls](routes-by-tolls.md) then sent frames and votes between intakes by their fastest paths. With both changes, one run on 250 servers gave 93 / 155 ms.
