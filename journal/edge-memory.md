# Keeping the edge within `memory_mib`

**The problem.** The first design counted bodies, arriving and evicted, and trusted the allocator with the rest. Under other loads the
process reached 1.6 to 3 times its setting. The goal is 1.15. `benchmarks/cache-hits/run BIN memory` has the loads, and its `--help`
describes them. Every figure here is one run of a development build with 4 threads, on a busy machine (load 35 to 145 on 32 cores).

| Peak MiB | 128, ab9aa33 | 128, now | 1,024, ab9aa33 | 1,024, now | The same with 32 threads |
|---|---|---|---|---|---|
| `misses` | 293, 303 | 129, 141 | 1,629 | 1,038 | 1,035 |
| `shift` | 337 | 124, 127 | 1,951 | 1,033 | 1,069 |
| `slow_origin` | 285, 297 | 123, 127 | 1,792 | 1,040 | 1,089 |
| `heads` | 2,321, 2,330 | 125, 133 | 3,117 | 1,031 | 1,030 |
| `stalled` | 370, 381 | 126, 132 | 1,737 | 1,143 | 1,140 |
| `streams` | No HTTP/2 | 135, 141 | | 1,064 | 1,116 |

## Count, or measure

A count cannot see the holes that evicted pages leave among hot ones, nor pages that the allocator has yet to return. With the same
shares in each, at a setting of 128:

| Option | `misses` | `shift` | `slow_origin` | Hot pages' hits in `shift` |
|---|---|---|---|---|
| Count only, mimalloc | 260 | 269 | 213 | 1.00 |
| Count only, jemalloc (0fc49f2) | 232 | 324 | 166 | 1.00 |
| The same, returning pages at once | 143 | 162 | 144 | 1.00, at 1.8 to 2.1 times the CPU in the first two |
| Measure the resident size and evict (d320a25) | 163 | 142 | 147 | 0.81 |
| **That, without huge pages near the limit, aiming 10 MiB under it** | 129, 141 | 124, 127 | 123, 127 | 0.78, 0.82 |

Only measuring holds whatever the sizes do. Its price is in the last column: holes are paid for in copies. At 1,024 the hot pages hit 0.985,
against 0.989 with twice the memory. Bodies in blocks of one size would leave no holes, but headers and keys would, so that was not built.

**Wrong guess.** I took huge pages for a fixed cost. With them `heads` reached 178 MiB, and without them 133. Turning them off costs a hit
5 to 11% more CPU, so they stay on until the process is within 128 MiB of its limit. A small edge never has them, and pays that.

## What is still counted

Eviction cannot free what readers and origins hold, so each such use has a share, and publishers divide it by one rule: hold no more than
you leave free. Before, four abandoned downloads of one publisher made another's 10 MB file cost 20 fetches for 20 reads. It now costs one.
A body of known length gets its room before its headers go out, so `stored` is true.

| Cause | Change |
|---|---|
| hyper grows a buffer for as long as reads fill it, to 400 KiB | Reads stop one byte short of 8 KiB, until the connection has leased more. Lowering hyper's limit would have refused long lists of tags |
| hyper queues 16 chunks for a stalled reader | It is given two at a time |
| An unfinished head was free | Past 16 KiB it needs a lease, and slow heads give way when leases run short |

The shares add up to more than the whole, because fixed parts would have halved the cache for loads that seldom come together.
If the copies are gone and the process is still too large, the shares shrink to a quarter.

## Eviction

`quick_cache` took the second insert of each copy, which gave it its body's weight, for a read. So every scanned page looked hot.
`crates/edge/examples/eviction.rs` in 0fc49f2 replays 2 million Zipf reads of 400,000 pages into 768 MiB, with a scan of three times
that after every 100,000.

| Option | Of 1,000 hot pages, kept after one scan | Hits, no scan | Scans of 20 kB | Scans of 50 MB |
|---|---|---|---|---|
| `quick_cache`, as in ab9aa33 | 0 | 0.619 | 0.540 | 0.546 |
| `quick_cache`, replacing without a read | 1,000 | 0.670 | 0.671 | 0.630 |
| The same in one shard | 1,000 | 0.663 | 0.667 | 0.581 |
| **S3-FIFO, with one order for all shards** | 1,000 | 0.669 | 0.665 | 0.666 |

The library, used rightly, is as good until large files come. What decided it is that each of its shards must fit the largest object, and the
capacity now shrinks. On a real edge `scans` hits 0.53 in 124 MiB, where ab9aa33 hit 0.525 in 250.
