# Catch-up collapsed on 4,000 real servers

The simulator caught Europe up from `long-split` in 8 to 11 s. Real processes (commit 2ca752b, the 155 machines of
[four-thousand-processes.md](four-thousand-processes.md)) did not finish. After 25 s all 1,200 European edges took the last
resort, with 38 to 57% of the 12.1 million purges applied on the three that the report names. No stale copy was served,
and p95 elsewhere rose by 1.8 ms, but `catch-up`, `no-over-purge` and `not-hiding` failed, and 7 servers missed `fast`.

## How I knew it was more than a small rig

The rig was too small: 30 edges shared 4 cores and one tunnel, and Europe's machines reached 99%. But a rig that is merely small
gives a steady rate, and this one fell. Catch-up received by each European edge, from the report's timeline:

| Seconds after the heal | 3 | 6 | 9 | 13 | 18 | 23 |
|---|---|---|---|---|---|---|
| MB/s | 6.7 | 4.6 | 2.2 | 1.6 | 0.7 | 0.2 |

The intakes sent 950 MB, about nine copies of the backlog. The simulator could not have shown it: its edges take no CPU time,
so a whole continent reads in step. Real edges drift apart. Our reading of the code is that a node read 6 MB ahead for every reader,
into a cache of 20 MB that kept a chunk for 5 s. For a reader at 1 MB/s those chunks expired before it asked for them, and
readers at different places evicted each other's, so each miss went all the way to a log. The run's counters fit that, but do not prove it.

## Two remedies

- **Pace.** Read ahead only as far as the reader has lately been reading, and keep chunks for 15 s.
- **Pace and back-pressure** (11c5c42, removed in ae6e87a). A node with a reader over 10 MB behind it also slows to 40 Mbit/s, so
  that the tree stays together.

No more machines could be had, so both were compared on one: 84 edges, 81 of them cut off for a minute at
200,000 purges/s, which leaves 12 million to catch up at 10% loss. One run each; other work shared the cores.

| Cores for the whole run | As it was | Pace | Pace and back-pressure |
|---|---|---|---|
| 12, at load averages of 77, 32 and 15 | 15.8 s | 11.0 s | 11.2 s |
| 5 each, side by side | last resort | last resort | last resort |
| 16 for all three, with a load average over 200 | last resort | last resort | last resort |

The first row's loads differ too much to rank the old code. With 5 cores all three ran level at 3 to 4 MB/s, and were
simply short of CPU. So one machine did not reproduce the collapse, and back-pressure won nowhere. In the simulator, with three cities on links of 30 to 60 Mbit/s, it
lost: the thinnest city took the last resort in three seeds of three, and without it finished in 21 to 25 s.

A full five-minute `long-split` with 120 servers and the paced read-ahead (9b297dc) also ended in the last resort, with 61% applied and nothing stale served.
Other work kept that machine 98% busy and 1% of requests were sent 9 s late, so it says little about the fix.

Repeated at f8ea8d8 with the machine 66% busy, that run passed every check, and caught up in 15.6 s. The simulator gives 7.9 s for 4,000 servers at the same commit.

Pace stands. **It has not been run at 4,000 real servers, so that goal is still missed.** For the next attempt `bench` gives an edge that will
catch up three times the room: 208 machines with about 950 cores put at most 12 European edges on four cores.
