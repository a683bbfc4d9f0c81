# The intake's hot path

The goal, on 4 cores: 80,000 one-purge requests a second and a million purges a second in batches, all saved. That
allows about 45 µs of processor for a request, the kernel's part included.

## Shape

The HTTP threads do everything that can run in parallel: the token's hash, JSON with borrowed strings, normalising and
fingerprints. The protocol thread gets 8 bytes a purge. A large batch yields every 256 keys. A connection has one coarse
timer for its idle and head timeouts, not one for each request.

## Targets that hyper refuses

Fastly's JavaScript SDK puts `é` in the request target as the byte 0xE9, which hyper answers with 400. hyper also cuts a
target at `#`, which in a tag would give a 200 for the wrong key. The options were an HTTP parser of our own, or a shim
under hyper. I chose the shim, so that framing stays with hyper. It keeps the request line, and overwrites the odd bytes
in hyper's copy. It must know where requests start, or it would corrupt bodies, so hyper tells it each body's length.

1. `1c37edc` held back everything after a head until hyper had given the length. That is exact even under pipelining. But
   the profile showed `_mi_page_malloc_zero` and `BytesMut::reserve_inner`, about 5% together: the second read came while
   the headers still shared hyper's buffer, so hyper took a new one.
2. `8696f37` passes whole reads, and counts the bytes after the head. If they exceed the body, the client is pipelining,
   and the shim stops masking on that connection. No SDK pipelines.

Alternately, three runs each, with the machine overloaded (load average 60 to 68), so that only the cost means anything:

| | Holding back | Whole reads |
|---|---|---|
| µs of processor a request, 1,000 connections | 39, 46, 49 | 39, 43, 40 |
| The same, 8,000 connections | 44, 48, 51 | 50, 50, 41 |
| MiB resident, 8,000 connections | 281, 263, 269 | 215, 207, 210 |

The time saved is within the noise. The memory is not, so the second was chosen. Fuzzing later showed that it purged wrong
keys, and [a third](what-a-purge-means.md#the-scanner) replaced it.

## Figures

`benchmarks/intake/run.py target/release/larkspur --seconds 5` at `de0885f`: three runs on an otherwise idle 32-core AMD
EPYC. One intake is pinned to 4 cores, with 6 more on loopback, all with real synced logs. Rate limits are lifted, the
load is closed-loop, and there are no edges.

| Load | Purges a second | p50, ms | Cores | Of which protocol |
|---|---|---|---|---|
| One purge a request, 12,000 publishers, 1,000 connections | 144,000, 168,000, 132,000 | 6.7 | 3.8 | 0.28 |
| The same on 8,000 connections | 103,000, 121,000, 120,000 | 65 | 3.9 | 0.25 |
| 1,000 URLs a request | 1.16, 1.47, 1.39 million | 23 | 1.6 | 0.98 |

The second row is the realistic one. A majority 100 ms away keeps 8,000 connections open at 80,000 a second, and their
buffers do not stay in the processor's cache.

## Where the time goes

- Single purges: 44% of the samples are the kernel on the HTTP threads, mostly TCP and waking the client, and 38% is our
  side of those threads, spread thin: no function has over 4%.
- Batches: I had expected URL normalising to be the limit. It is not: the HTTP threads use 0.6 of a core. The protocol
  thread is full, and nine tenths of its time is the kernel sending datagrams to the other six intakes. On loopback that
  includes delivering them.

## A wrong guess

On the shared machine one binary gave from 27,000 to 78,000 requests a second, at 40 to 50 µs each, and I took the goal
to be marginal and started looking for microseconds. On a quiet machine a request costs 22 to 29 µs. Busy neighbours
inflate processor time too, not only waiting.
