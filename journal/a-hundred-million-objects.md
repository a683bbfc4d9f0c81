# A hundred million objects

This replaces the index of [gate-index.md](gate-index.md), the ledger of [many-spellings.md](many-spellings.md), and the rule of [restarts.md](restarts.md) that a copy which is newer than the checkpoint is dead.

**Problem.** A stamp named slots of an index, so a key that lost its slot took its copies with it. By default, 1.2 million objects with five tags missed 59% of reads with nothing purged, and 100 million would have
needed 30 GiB. Readers with an ignored query had no hits after an hour. The goal is 4 GiB and under 0.1% needless fetches, after 619 million purges.

## Four designs

`cargo run --release -p larkspur-gate --example designs -- 16 both ledger filter` has them all, with objects, purges and memory each a sixteenth of the goal's. The disk ran at a 20,000th, past the page cache.
One run each, on a busy machine. A cache never reports an eviction, so "turned over" means that it has had four times its objects.

| Design | Needless, if 1% of purges match | If 50% do | 1%, turned over | An ignored query | A purge | A cold check |
|---|---|---|---|---|---|---|
| A filter of the keys held, and the dates of the purges that pass it | 0.000% | 2.9% | 39% | No answer | 83 to 362 ns | 0.7 to 1.9 µs |
| Every key in a hash table on disk | 0 | 0 | 0 | No answer | 64 to 93 µs | 280 to 640 µs |
| A ledger of every purge | 0.021% | 0.40% | 0.014% | 99.997% hits | 38 to 50 ns | 3.8 to 7.3 µs |
| **That, behind an exact index** | 0.020% | 0.38% | 0.014% | 99.996% hits | 47 to 66 ns | 6.5 to 8.6 µs |

The ignored query decides it. That reader's key is in no copy, so a day of all purges must be kept whatever else is. A few more bits for each then answer for every key, and the filter has nothing left to do. It also
cannot forget a key without losing the rarely read copies that the goal is about. A disk serves 15,000 purges a second from one thread; a log-structured store would write faster, and was not built.

The ledger alone has the same errors. The index is there so that a hit takes one look for each key, a small cache is exact, popular copies outlive the ledger, and a gate in one process needs no ledger at all.
The 0.4% is rounding: that run fetches purged copies again without indexing their keys, which the product does. It was not measured in the product with so many matches.

**The price.** An agent's memory follows the purges and not its cache: 1.3 GB for a day at 3,000 different ones a second. At a steady 100,000 a second the ledger reaches back two hours.

## Why it is safe

One invariant replaces generations, the rule on adopted files and the rule on copies newer than the checkpoint: *each answer is no earlier than the key's last purge*. The index is then a cache. So workers need not write it, and
only post keys to the agent. With one writing process it can grow in place by linear hashing, and a lost errand costs nothing.

Three rules were removed in turn. The property test failed without the one that dates a copy at its checkpoint, and without the floor's rise over a forgotten volume. It passed without the rise over a volume that is
missing from disk, which now has a test of its own.

A hash table of short entries cannot be rehashed. So the ledger grows by volumes, which also date their entries for 7 bits, spare young copies the old volumes, and are each written to disk once.

Both kinds of gate use these tables. They still keep the purges for fetches in flight in two ways: a fixed ring would cost the simulator 4 MiB for each of 20,000 gates, and pages cannot be shared by processes.

## At full size

`cargo bench -p larkspur-shm --bench full_size`: 100 million real stamps, and all purges different but for the 5% that name a tag of an object. Time is compressed. 500,000 reads each, all checked, and none was stale. One run, at load 25 to 50.

| After | Tables | Needless: Zipf | Uniform | Uniform, with an ignored query |
|---|---|---|---|---|
| A day at 3,000/s | 1,592 MiB | 0.006% | | 0.011% |
| And an hour at 100,000/s | 3,442 MiB | 0.005% | 0.008% | 0.019% |
| A rebuild from 3,208 MiB on disk, in 7.0 s | | 0.005% | 0.010% | |

The files were dropped from the page cache first, but the virtual disk's host may have had them. A uniform check took 12 µs, before the last two changes below.
A second run, with them and at load 55 to 97, had at most 0.016% needless and took 7.5 µs. Its rebuild took 10.5 s, and catch-up comes on top.

`benchmarks/cache-hits/run BIN large --workers 5 --purges 7000000` ran nginx with 10 million objects on tmpfs. It made 8 needless fetches in 98,997 first reads after 7.1 million purges. Then it and its agent were killed, the gate was deleted, and 800,000 purges
were missed. It was ready in 4.5 s, and made 2 in 97,942. None of 3,061 reads of purged pages was stale.

## Speed

The first version was two to fourteen times slower than the old gate. Each row is one change or set, on a busy machine.

| Change | Before | After |
|---|---|---|
| A stamp in memory remembers its slots: a hot hit | 194 ns | 10 ns |
| Keys are looked up in two passes, with less arithmetic: a cold hit in shared memory | 1,180 ns | 440 ns |
| That arithmetic, and huge pages on the heap: purges that match nothing | 60 million/s | 120, and 80 on another machine |
| A bucket's slots are prefetched with its bytes | 770 to 890 ns | 660 to 960, so unproven |
| A purge also reads the next bucket without a branch. Dropped: 12 million purges | 145 to 190 ms | 138 to 178 |
| A crowded index takes a key when it is read, not when it is fetched: stamping 100 million objects | Stopped after 6 minutes | 258 s |
| The ledger's second bucket is prefetched: a cold check | 6.4 µs | 5.0 µs |
| Instead, four more are if the first is full | 5.4 µs | 3.5 µs |

Old (5fb74bb9) and new in turn on a machine that ran nothing else, three runs each: the benches `gate` and `shared`, and `benchmarks/cache-hits/run BIN agent --pages 500000 --runs 5 --seconds 2`.

| | Old | New |
|---|---|---|
| In one process: a hot hit, and a cold one | 13 to 15 ns, 167 to 230 | 15, 228 to 272 |
| 12 million late purges against a million keys | 80 to 97 ms | **139 to 171** |
| Purges that all match | 10 to 12 million/s | 19 to 20 |
| In shared memory: a hot hit, and a cold one | 221 to 225 ns, 396 to 408 | **306 to 340, 534 to 691** |
| The same 12 million purges | 2.4 s | 0.54 to 0.56 s |
| nginx's share of its own hits, under 40,000 purges/s | 84, 84, 87% | 82, 86, 89% |
| Varnish's | 81, 83, 83% | 76, 83, 84% |

The goals of 0.1 s and 95% are missed. A purge takes about 75 instructions, over half of them to find its bucket among the segments. The gate is 0.6 µs of the 4 to 12 that a module adds to a hit. In a profile of nginx it was 2.4%, the rest of the module 2.9%, and the agent 1.7%.

## What went wrong

- **Rounded dates kill first copies.** A page is purged as it is published and fetched at once, in the same period of the ledger. So a key that enters the index takes its exact date from the ring.
  I first looked back only to the start of its fetch, and the property test found an earlier fetch that this killed.
- **The same on the way out.** A crowded index could evict a host's own key, and the ledger then rounded the purge that had added the host past all its first copies. Keys with a purge now stay an hour longer.
- **Two flags that I took for free** were in use in 0.4.0. Its real stamps showed that.
- **Reading the earlier release's live gate** was built and removed. Its last checkpoint has every slot that a later 304 can name.
- **A ledger smaller than the ring** made the agent search the whole ring for each new key. `ledger_mib` is at least 4.
