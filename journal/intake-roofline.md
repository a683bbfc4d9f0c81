# What an intake can take, and why others waited as a flood began

Figures are from `benchmarks/intake/run.py BIN --seconds 3`, with the intake on 4 cores of an otherwise idle 32-core AMD EPYC, in three rounds that alternate with 0.1.0.
They were taken before the push had two feeders. [Performance](../docs/performance.md) has today's.

## The stall was the table of descriptors

[An intake's threads](intake-threads.md) left this open: other publishers' p99 was 38 ms as a flood began, against 13 in 0.1.0, and none of nine switches moved it.
All nine were in our own code. The wait was in `accept`.

Linux doubles a process's table of descriptors when it fills. If the process has threads, it then waits for an RCU grace period, and so does every other thread that wants a descriptor.
A loop of `dup` beside one sleeping thread showed it: 27 to 48 ms at 256, 512, 1,024, 2,048 and 4,096. 0.1.0 had one accept loop, and its other threads stole the stalled one's
work. With a listener on each thread, all four stop together. It happens only the first time that a process has so many connections, which is in an incident.

The table never shrinks, so the daemon now takes one high descriptor at its start. That costs up to 2 MiB of the kernel's memory. The built-in edge shares the fix.

| Others' p99 from a flood's start, ms | Runs |
|---|---|
| 0.1.0 | 20.8, 10.6, 11.1 |
| Without the fix | 71.9, 41.4, 17.0 |
| **With it** | 13.7, 12.0, 11.9 |

## What else was tried

Each is alone on top of that fix, from the switches of 4c5a9cf. One machine drifts by a fifth within a minute, so none of these rates differs from the first.

| | Thousands of single requests a second | Cores of 4 | Others' p99 | MiB |
|---|---|---|---|---|
| 0.1.0 | 119, 144, 112 | 3.85 | 11.1 | 71 |
| No switch | 112, 116, 116 | 3.4 | 12.0 | 201 |
| The accept loop yields each time | | | 12.7 | |
| HTTP threads at nice 5 | 119, 107, 111 | 3.3 | 17.2 | |
| Polling sockets four times as often | 120, 104, 99 | 3.5 | 17.9 | |
| Eight HTTP threads | 124, 104, 115 | 3.5 | | |
| Votes spaced by 0.5 ms, not 2 | 129, 91, 98 | 3.4 | | |
| 8 MiB of unfiled history, 4 of recent requests, 2 of SQLite's cache | 115, 100, 104 | 3.4 | | 159 |
| That, and no huge pages | 116, 87, 98 | 3.5 | 21.2 | 90 |

A request costs what it did in 0.1.0, about 30 µs. But a sixth of the cores stands idle, whatever the threads do. The likely cause is that the load is a closed loop of 1,000 connections, and
a save takes longer than it did, because the log syncs twice. The second sync is how it [detects lost files](log-format.md), so it stays.

Of the memory, the smaller limits on unfiled history and SQLite's cache stay. The window of recent requests went back to 15 MiB, since at a million purges a second 4 MiB ends before
a receipt is due. Huge pages are 70 MiB of the rest. Without them a request cost 2, 17 and 7% more in these pairs, as in the earlier ones, so they stay too. `MIMALLOC_ALLOW_THP=0` turns them off.

## With two feeders

Five more rounds, after the push had changed, were worse: others' p99 from a flood's start was 22 ms against 12, and single requests 103,000 against 126,000. With no flood at all
their p50 had risen from 3.1 ms to 4.9. An intake now subscribes to a near intake's stream as any city does: spaced by a beat, and read on the next.
On loopback every save waits for that. Beside a real majority's round trip it is small.

Marking every stream urgent at intakes, which is one line in `intake/mod.rs`, took that p50 from 4.5 ms to 2.8 and 3.6 in two pairs on a busy machine. In `sim lossy --servers 100 --seconds 5`
it took 4 ms off acknowledgements, for 5% more datagrams. It is not in the product, since it has not been tried on thin links or under a flood.

## Votes, naps and threads

Near intakes now do hurry each other's streams. These switches were then tried in one scratch build, in three rounds on a quiet machine. Each row from the fourth on also has the third.

| | Thousands of single requests a second | Others' p99 from a flood's start, ms |
|---|---|---|
| 0.1.0 | 134, 132, 131 | 15.5, 12.0, 10.8 |
| No switch | 100, 126, 118 | 15.8, 11.2, 12.1 |
| **Votes spaced by 0.25 ms, not 2** | 105, 128, 121 | 16.7, 11.9, 10.3 |
| **A nap of 0.6 ms in a rush, not 0.15** | 118, 123, 108 | 10.0, 9.7, 9.7 |
| Frames every millisecond | 100, 115, 119 | 14.4, 13.3, 10.6 |
| No datagram waits for the beat | 102, 119, 124 | 15.8, 14.5, 11.8 |
| No second sync | 114, 116, 127 | 12.8, 11.6, 9.4 |
| Nothing recorded in the history | 107, 122, 122 | 13.1, 13.4, 10.2 |
| HTTP threads at nice 10 | 106, 127, 113 | 14.0, 13.7, 11.0 |

Votes spaced like frames fell a frame behind. The shorter spacing took the p50 with no flood from 2.9 ms to 2.2 in every round, which is 0.1.0's. The nap took about a sixth off the protocol thread. Its gain in p99 did not show in the final runs.

No switch moved the rate beyond the noise, not even dropping the second sync, which I had blamed above. The profile is flat, and a request costs about what it did. The gap is mostly 3.4 cores in use against 3.7.
Work stealing, pinned threads, short scheduler slices for the protocol and the log, and smaller batches of replies were tried too, but that machine's host was so busy that 0.1.0 itself gave 63,000 to 147,000. Those runs settle nothing.

## The roofline

For a million purges a second in batches of 250, which is 4,000 requests. URLs are 60 bytes, with 16 random hex digits in each.

| Resource | Needed | Limit |
|---|---|---|
| Requests | 0.12 of a core, at 30 µs each | Single purges stop at 130,000 a second on 4 cores. The kernel's TCP is two fifths of that, so 330,000 with no code of ours |
| All processor time | 1.2 cores, as measured | 3.3 million a second on 4 cores, and it scales with HTTP threads |
| The protocol thread | 0.3 of a core, with six peers and no edges | About 3 million a second, before the push's share |
| Publishers' link | 64 MB/s of JSON, or 0.5 Gbit/s | **1.9 million a second on 1 Gbit/s** |
| To the other six intakes | 8 bytes a purge to each: 0.4 Gbit/s | **2.6 million a second on 1 Gbit/s, less what the push sends** |
| The log | 8 MB/s | Any disk. But `max_disk_mib` then holds 18 minutes, not the hour of `retention_s` |
| The history | 50 MB/s of text into one thread | Its copy to the next intake is held to 8 Mbit/s and falls behind. The own copy keeps the newest 2 GiB |

The links come first, and the processor is within a factor of two of them. Only the default limit stood in the way. At 1,250,000, `--cases million` saved 1.35 to 1.38 million a second
over 3 s, opening bursts included, on 1.6 to 1.7 cores. One publisher still gets 50,000, so it takes more than twenty to reach that.
