# Packing 4,000 servers onto a few hundred cores

In production each server has a machine. In the benchmark dozens share one, and what they do to each other is not the
system's doing. This is how the placement in `bench` came about. All runs: virtual machines on AMD EPYC, whose traffic
passes through a single-threaded user-space tunnel that uses the machine's own cores. One run each.

## First guess: an edge is an edge

I first counted a head as 3 to 6 leaves and kept cities whole. `lossy` with 500 servers on 44 cores gave p95 142 ms and
p99.9 1,123 ms, with 63 servers missing the promise. The six 2-core machines, each with 16 edges from the smallest cities,
were 91 to 99% busy. On the same machines, 480 servers in only 7 cities gave 6 ms over the floor.

A 500-server world still has about 70 cities, so it is mostly heads. A leaf takes 2% of a core and a relay 10%. A head
takes 11 to 28%, and as much again in the tunnel, because nearly all that it receives crosses machines. It now counts as
20 leaves. Two-core machines also lost 9 to 19% of their time to the hypervisor once they were two-thirds busy, which four-core
ones did not, so intakes get four cores.

## Whole cities or split ones

A datagram that crosses machines costs about twice one that does not, so I expected whole cities to win. `burst`, with
Washington (160 servers), Frankfurt (156) and five cities of 16; the floor is 84.1 ms at p95 and 86.2 at p99.9:

| Placement | Busiest machine | p95 | p99.9 | Servers missing the promise |
|---|---|---|---|---|
| Each large city whole, on 8 cores | 86% | 320 | 1,072 | 294 |
| Split over all 44 cores | 71% | 91.7 | 272 | 1 |

Wrong guess. A relay wakes 16 leaves at once, so the load comes in spikes: at 73% busy, 1% of the harness's own timers
already woke 34 ms late. A late relay delays its whole subtree.

## Can the scheduler fix it?

The same whole-city placement on fresh machines, with the edges' scheduling changed from outside:

| Edges' scheduling | Washington's machine | p95 | p99.9 |
|---|---|---|---|
| Default | 82% | 183 | 464 |
| Default, again | 80% | 116 | 324 |
| `SCHED_BATCH` | 76% | 95 | 363 |
| `SCHED_BATCH`, and all but the heads at nice 10 | 74% | 96 | 354 |
| All but the heads `SCHED_IDLE` | 82% | 188 | 1,059 |
| `SCHED_FIFO` | 95% | 140 | 296 |
| `SCHED_BATCH`, two cores kept for the head and tunnel | 76% | 231 | 989 |

None brings the tail near the floor, and two default runs differ by more than the best gain. So the harness changes no priority.

## What stands

Cities that fit within 1.7 times a machine's share stay whole; larger ones give their heads the emptiest
machines, and the rest of their edges are laid end to end over the room that is left. The first edge of each city starts before the others, so it becomes head where room was left for it. The report's
warning looks at timer lateness as well as at how busy the cores were, since lateness shows the trouble first.
