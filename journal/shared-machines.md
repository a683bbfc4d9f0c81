# The stall in catch-up, on simulated machines

**Problem.** 4,000 real servers took over 65 s to catch up, fresh purges took up to 9 s meanwhile, and the simulator said 5 s.
The real servers sat 20 to a four-core machine, behind a tunnel of about 250 Mbit/s that ran on those cores.

## What the simulator lacked

- Each server had a gigabit to itself. A `stalls` fault now takes `mbit_s` and `queue_ms`, for one link that a machine's servers share.
- Bulk threads waited for a shared core but never held it, so any number ran at once. They now take turns, with what protocol threads and 15 µs for each datagram leave. That cost is an estimate.
- The servers of a machine had different IP addresses.

## What it then showed

The transport of 0.4.0, on 142 simulated servers, 132 of them cut off, seed 7. One run each.

| Machines | Catch-up | Miss `fast` | Fresh purges in the worst 10 s, p95 / p99.9 |
|---|---|---|---|
| One for each server (`short.toml`) | 3.6 s | 0 | 97 / 128 ms |
| Six servers on two cores and 300 Mbit/s, with 1 s of queue (`shared-machines.toml`) | 16.1 s | 132 | 1,658 / 11,238 ms |
| The same at 200 Mbit/s, with 60 ms of queue, and frozen 5% of the time | 31.2 s | 132 | Europe's p95 was 2,054 ms |
| The 4,000 real ones, in Europe's first 10 s | Over 65 s | 1,200 | 1,434 / 8,730 ms |

I had expected the deep queue to give the tail. It gave only the misses. The tail needed a queue that overflows.

## The causes

I printed every pace once a second.

1. **The floor filled the queue.** Delay could not slow a reader below 32 MB/s, and six of them shared 37. The link then counted as thin, so the push lost its copies at 10% loss.
2. **Without the floor, a pace sank.** An overflow lowered the floor of one pair of reader and source. Each streak of late answers then cut that pair's pace, though the queue was others'.
   Of 2,423 pairs, 87 stayed under 1 MB/s for 5 s or more, and some at the least, 16 kB/s. One took 10 s to regain 2 MB/s after its queue had gone, since each step needed dozens of pieces.
3. **Others waited for that pair.** A chunk stayed with the source at which it had begun, and those who ranked below waited for it.

The [congestion controller](congestion-control.md) ends the first two.

| | Deep queue | Short queue |
|---|---|---|
| The new controller alone | 16.1 s, which is what the links allow for six copies. None misses, and Europe's p95 is 91 ms | Not run |
| And catch-up as a swarm, with one address for each machine | 13.6 s, and none misses | 14.6 s, and 6 miss |

## Left

A simulated machine holds servers of one city only. So it cannot show how Singapore lost its leases, which by my reading of the placement shared machines with Europe's servers.
