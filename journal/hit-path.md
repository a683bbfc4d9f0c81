# The path of a hit

**Goal.** At least Varnish's hits a second on the same cores, and twice Varnish with xkey while each takes 40,000 tag purges a second.

**Method.** `benchmarks/cache-hits/run`: 10,000 pages of 1 KiB read at random over 256 connections, the cache pinned to 4 cores
and wrk to 8 others, 5 s a run, in turn. One purge in a thousand names a cached page. The edge's protocol thread shares its 4
cores; the intake does not, being another machine in real life. Varnish has to parse its purges itself, which is most of its
loss when they come singly. Unless said otherwise the machine was a 32-core EPYC virtual machine with nothing else on it.

## Finding the cost

The first version (hyper, one work-stealing runtime) did 1.8 times Varnish idle, and 1.8 to 2.0 times with purges in batches.
`perf` put 64% of the edge's time in the kernel. No function of ours was over 2.2%, and the gate with the freshness test was the largest.

| Change | Thousands of hits/s, idle | Varnish beside it |
|---|---|---|
| Work stealing, each header value allocated alone (as before 3eb74ce) | 167, 198, 147 | 82, 96, 78 |
| Work stealing, header values in one block (8d3d4bc) | 143, 190, 151 | 79, 105, 79 |
| **A runtime and a listening socket for each thread** (7bc376f) | 200, 203, 204 | 83, 93, 94 |
| The same with no cache at all: a constant reply | 199, 273, 242 | 61, 99, 81 |

- **Wrong guess.** Cloning header values stood out in the profile, so I packed them into one block. It gained nothing that could be
  measured. It stays only because it is one allocation for each copy.
- **What worked** did not show in the profile as any one function: keeping each connection on one thread. CPU for a hit fell
  from 21 to 28 µs to 20, and p99 from about 3.8 ms to 2.5. The price is that a long task, such as joining a 64 MiB body, delays the
  other connections of its thread, and that the kernel's hash does not balance a handful of connections.
- `SO_REUSEPORT` would let a second edge, started by mistake, take half the first one's readers. So the port is first bound without it.
- One flat write in place of `writev` was lost in the noise of a busy machine (29 to 34 µs against 24 to 30).
- The constant reply shows that the whole cache is about a fifth of a hit. A parser and writer of our own for hits might win
  part of that, at the price of two HTTP parsers that could disagree. I did not build it.
- My first load generator, one Python process, reached only 23,000 to 39,000 single purges a second, so those runs were discarded.

## Result (926059e)

| Load | Edge, thousands of hits/s | Varnish 7.1.1 with xkey | Ratio in each run |
|---|---|---|---|
| No purges | 196, 228, 230 | 92, 101, 100 | 2.1, 2.3, 2.3 |
| 40,000/s, 100 in a request | 205, 208, 221 | 90, 97, 92 | 2.3, 2.1, 2.4 |
| 40,000/s, one in a request | 194, 190, 193 | 50, 59, 44 | 3.9, 3.2, 4.4 |

Batched purges cost xkey little, so that goal is met by the speed of a hit and not by the gate. On a machine crowded with other
work the ratio ranged from 0.9 to 3.5, which is why none of those runs is used here.

## Libraries

The store evicts during the insert, so its bound holds at every moment. It began as `quick_cache`, and [is now our own](edge-memory.md#eviction).
The freshness rules are ours too: they must run on the monotonic clock and honour `CDN-Cache-Control`, and a hit should cost one comparison. They were not measured
against a library.

## Memory

With `memory_mib = 128` and nothing but misses, copies stayed at 96 MiB. The process did not:

| Bodies | One thread: resident, peak (MiB) | Four threads |
|---|---|---|
| 100 bytes | 115, 118 | 143, 143 |
| 20 kB | 142, 186 | 169, 234 |
| 1 MB, 32 at once, 0.7 and 2 GB/s | 185, 317 | 230, 414 |

A 2 GB body streamed through without raising the peak. [Edge memory](edge-memory.md) has the causes and the cure.

The tests found that the overhead of chunks counted against an object's size, so the largest allowed object was never stored. Reading
that code showed a worse fault: four slow readers of large bodies could hold the whole budget for arriving bodies, and nothing else
would be cached. A finished body now returns its budget at once, and a quarter is kept for small ones.
