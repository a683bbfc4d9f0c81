# Putting Varnish and nginx under Larkspur

Partly replaced by [Every way in which nginx keeps a reply](nginx.md) and [One copy, many spellings](many-spellings.md): which keys a copy is judged by, and nginx's handling of a 304.

**Problem.** Nobody will replace their cache to get purges, and forwarding purges to one keeps none of the promises. In
`benchmarks/cache-hits/run BIN agent`, a page is changed and purged while its first fetch is in flight. Varnish with xkey then
keeps the old version in 20 of 20 tries. Both shapes below keep it in 0 of 20, on both caches.

## Two shapes

- **A sidecar** (f185446, `crates/larkspur/examples/sidecar.rs`). The cache asks it over HTTP on every read for a generation,
  which goes in the cache key, and fetches through it. It needs no module. It was built only well enough to measure: it
  knows nothing of variants or rewritten URLs, and never frees a stamp.
- **The gate in shared memory**, with a module in each cache. This is the one that stayed.

`benchmarks/cache-hits/run BIN agent --pages N`, with 1 KiB pages read at random and 40,000 tag purges a second. A cache
alone gets no purges. The figure is the median µs of CPU for a hit, in the cache and its agent together. The machine's 32
cores had a load of 105 to 150, and the first two columns ran at the same time on the same cores. Rates varied fivefold from
run to run, so all of this is rough.

| | 10,000 pages, 3 runs | A million, 5 runs | 100,000, 5 runs |
|---|---|---|---|
| Varnish alone | 44.7 | 55.8 | 44.2 |
| **With shared memory** | 65.0 | 66.5 | 48.7 |
| With the sidecar | 356.5 | | |
| With xkey, 100 tags a request | 59.0 | 68.5 | 47.0 |
| With xkey, one tag a request | 160.3 | 109.2 | 122.8 |
| nginx alone | 29.6 | 38.8 | 31.0 |
| **With shared memory** | 30.6 | 46.2 | 41.2 |
| With the sidecar | 80.3 | | |

The sidecar costs 2.6 to 5.5 times as much as shared memory, which settles the choice even through this noise. The goal of 90% of
a cache's own rate was not shown: at a million pages both keep 84% by this measure, and the other columns give 69% to 97%.
Against xkey the goal was twice. With one tag a request it is 1.6 to 2.5 times, while xkey mostly took well under the 40,000
purges offered. With batches they are level.

## The hit path

`perf record` on the caches' cores during that benchmark, with each function's share compared between a cache with the module and one without.
In percent of a hit, at 300,000 pages and then 400,000, on a busy machine:

| nginx | Before | After | Change |
|---|---|---|---|
| Reading the index | 2.4 | 2.0 | All of a copy's slots are loaded before any is judged. What is left is one miss of the cache and the TLB |
| Decoding the stamp | 0.7 | under 0.3 | Eight digits at a time |
| Finding the stamp | 0.35 | under 0.1 | `memrchr` |

The agent took about 2% of the four cores, a third of it in serial misses of the index, so it now loads 16 purges' slots together.

I had blamed decoding the stamp for Varnish's cost, and that was wrong. No one thing dominates there: 2% is the index, 1.2% the first read of the
stamp from the object, 1.1% thread-local state that is cold because Varnish has hundreds of threads, and about 5% is Varnish itself running more VCL, and
logging and sending more headers. Huge pages for the shared file and a shorter stamp were not tried. [performance.md](figures-before-0.5.0.md#varnish-and-nginx) has the result.

### What Varnish's 13% is made of

Ten rounds of 3 s on a quiet machine, with a million pages. Each share is against Varnish alone in the same round, as the median and the range.

| Varnish with | Share of its own hits |
|---|---|
| The two reply headers, set in VCL, and no module | 96% (80 to 105) |
| No module, while the agent on its cores takes 40,000 purges a second | 95% (78 to 105) |
| The module, and no purges | 85.5% (73 to 97) |
| The module and the purges, before f6d8a9a | 86.2% (75 to 98) |
| **The module and the purges** | 86.9% (80 to 101) |

The parts do not add up, so these medians are good to about 4 points. Still, the cost is there without any purge. A profile on a busy machine gave, in percent of a hit: 1.2 for the index's slots,
0.9 for thread-local state, 0.8 for the rest of the module, 1.3 for Varnish's logging and handling of three more headers, and 2.8 for the agent, which is half that on four full cores.

The thread-local state was `arc-swap`'s, by which a hit found the gate's file: three cache misses in a row. A lock for each core replaced it. The rest was weighed and left:

- A bit for each slot that has never been purged or reused would spare most reads of the index in this benchmark, and none in a cache that has run for weeks.
- Huge pages for a file in `/run` need a mount option or a setting of the kernel's, which are the operator's.
- Removing the stamp without Varnish's own call would save logging it twice, but `varnishlog` would then show it as sent.

## The index

Caches do not report evictions, and their workers can be killed or frozen anywhere. So nothing is counted or locked.

- *A table of purges that only the agent writes* would have let the cache map the file read-only. It was dropped on paper.
  At 40,000 a second any such table overflows in minutes, and then every older copy must count as purged.
- *A table of the keys that copies carry* follows the cache's size instead. A worker claims a slot with one compare-and-swap
  on a word that holds the key and a generation. The slot's purge times are never reset, so there is no second write to be
  killed before. The price is that a new tenant can inherit a recent purge, and be fetched once more.
- A key may be in either of two sets of eight. With 3,000,159 keys in 4,194,304 slots, one key had been evicted.
- A host's change of owner is a purge of a key that all its copies carry. So the table of hosts needs no sequence lock: a
  fetch that read a torn entry began before that purge.

All state is in the file, with no pointers, and stamps name an epoch rather than a process. So a new agent can [take it over](restarts.md).

## Varnish

Checking in `vcl_hit` and restarting would cost restarts, upset the operator's own, and lose request coalescing. The module
uses the lookup filter (`req->vcf`) instead, which is undocumented but in the installed headers. A refused object is handed to
the fetch as its stale object, so Varnish revalidates it and frees it in the usual way. It is not killed at once, because
readers who came before its fetch may still have it. That is what serves a page that is purged all the time.

## nginx

A hook that the operator must add to each location would fail open where it was forgotten. The module adds a condition to
every `proxy_cache_bypass` itself. The stamp cannot be a header, since nginx writes the origin's bytes as they came, from a
buffer that may be full. It lies between the headers and the body, so cache files stay valid without the module.

nginx's default cache key has no reader's host. A stranger's host could then fill a copy that no publisher's purge matches. So
a check refuses a copy that was not stamped for the reader's host, if that host has a publisher.

## What failed

- The first `bench --cache nginx` broke no-going-back. The lab's small gate had no room for 12,000 hosts, and the agent stayed
  up and unconfirmed while their hard purges matched nothing. An agent now exits in that case. The same run passed on Varnish
  without one hit, so the test now demands hits too.
- With `proxy_cache_revalidate`, the outside checker found 528 of 2,128 unconfirmed replies too old. nginx had asked the origin,
  but keeps the old headers after a 304, and the checker dates a reply by them. The lab's nginx now has that option off, as is
  nginx's default. `tests/caches` covers it from the origin's side.
- The checker called 6 of 35,341 reads over-purged. It took an edge's first hit after a restart as proof that the new process
  was confirmed, but a real cache goes on hitting under the dead agent's confirmation. With `--cache`, only a hit after the
  bound now proves that. On that record it examines 30,776 reads instead.
- The first test of a reused slot passed without generations, since its key never lost its slot. It now fills the index first.
