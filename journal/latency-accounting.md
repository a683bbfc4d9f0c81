# Accounting for latency by frame

The measure is over every pair of an acknowledged purge and a server. `long-split` has 14 million purges and 4,000
servers: 56 billion pairs. Servers apply whole frames, some 1,700 to 2,400 a second, which still leaves 2 to 3 billion
events. Three things stand in the way of just recording a time for each:

- A frame is usually applied before it is acknowledged, and a purge that is then refused must not count.
- The purges in a frame arrived at different times, up to 2 ms apart, and the goals are margins of 5 and 8 ms.
- What never arrives leaves no event.

## What was built

One `Ledger` lists, for each frame, when its acknowledged purges arrived. Each shard or machine has a `Meter`, which
queues an application until no acknowledgement of that frame can still come: 2.1 s, since a publisher gives up after 2.
It then adds the frame to the histograms once for each arrival time, weighted by purges. A frame that is already old
skips the queue, or a catch-up would put gigabytes in it. A bit for each frame and server finds what never arrived, and
stops a frame applied twice from standing in for one that is missing. A test holds all of it, bin for bin, to a plain
list of every pair.

## Options

Simulated on 400 servers for 5 s. The cost is from `examples/meter_cost.rs`, three runs each, with a load average of 43 to 76
on 32 cores, so it is noisy and high.

| Dating a frame's purges | `lossy` p50, p95 | `burst` p50, p95 | ns for each frame and server: `lossy`; `burst` |
|---|---|---|---|
| Each by its own arrival, to 0.1 ms (chosen) | 57.6, 118.5 | 49.0, 117.3 | 47 to 71; 67 to 85 |
| All by the earliest (`MERGE_US` set to 1 s) | 57.8, 118.6 | 49.8, 118.0 | 57 to 62; 55 to 66 |

Dating by the earliest would give away 0.7 ms of `burst`'s margin and saves little. Dating by the frame's seal was never
an option, because it hides the batching delay. Keeping every event until the end would take 20 GB or more for
`long-split`; that is arithmetic, and was not built.

I had aimed at a few nanoseconds, and expected the loop over arrivals to be the cost. It is not: with one arrival a frame
the cost hardly falls. The profile is spread over the trip through the queue, two lookups in the ledger, and a cache miss
in the server's own histogram. In a simulated `burst` on 1,000 servers the meter is 3.1% of the CPU time, so I left it.

The histogram is our own because "never" has to be a value in it, and because the promised 150 ms has to lie on the edge
of a bin. Quantiles are read at the upper edge.

## Who counts

Pairs whose server is cut off or down would make any split's p95 infinite or minutes long, and would say nothing about the
servers that the promise covers. They go to the catch-up measure, and the report counts them. The fault schedule alone
decides that, by reachability through live nodes. If the system's own word were taken, it could excuse itself by claiming
to be unconfirmed. For the same reason a fresh start is believed only once for each scheduled restart.

## Mistakes

- The floor was first taken over all servers. In `long-split` the measured curve then dipped below the floor, because
  Europe's pairs were in one and not in the other. Both now cover the same pairs.
- `saved` called an intake cut off whenever no route existed at any one moment. Chaos seed 463 sent frames out under one
  partition and brought the votes back under the next, and four disks really had them. Isolation is now judged only while
  the partitions stand still.
- `accepts` flagged requests that were refused in the first milliseconds after a heal. That looked like a false alarm, but
  the schedule says when a split heals. The check stayed, and intakes now hold such requests briefly.
