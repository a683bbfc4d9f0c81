# The gate's index

Partly replaced by [A hundred million objects](a-hundred-million-objects.md): the gate's tables.

**Problem.** The protocol thread must apply millions of purges a second during a catch-up while HTTP threads serve hits,
and neither may wait for the other. The simulator also runs thousands of gates, most of them empty.

## Shape

A copy points straight at one mark for each of its keys, and a mark is two atomic times. So a hit never touches the table,
and takes 4 to 9 ns on a hot object with seven keys. The table is then used only by purges, by fetches and by evictions, and
one plain lock, taken once a frame, is enough. Two other shapes were dropped on paper. A table from key to copies makes one
purge of a million-object tag a million writes. A table of purges that hits look into grows with history, and needs a
concurrent map.

`cargo bench -p larkspur-gate`: a million objects, 2.1 million keys, frames of 80. Three runs each, in turn, on a shared
32-core EPYC at load 19. In millions of purges a second:

| Design | Fresh, all cached | Fresh, none cached | Catch-up, all cached | Longest store |
|---|---|---|---|---|
| 256 tables, look up and write one by one (7b24793) | 4.7, 3.0, 4.9 | 35, 14, 35 | 7.9, 6.3, 6.6 | 0.6 to 0.8 ms |
| **256 tables, look up 64 and then write** (ab813f1) | 8.9, 7.8, 8.9 | 29, 28, 27 | 11.2, 7.4, 8.3 | 1.2 to 9 ms |
| The same with one table (`TABLES = 1`) | 7.3, 6.9, 5.5 | 29, 21, 18 | 6.6, 7.0, 6.0 | 69 to 109 ms |

- The first version missed the goal of 5 million when every purge matched. I had expected the processor to overlap the
  cache misses of neighbouring purges. An atomic `fetch_max` stops that. Reading a batch of marks first restores it.
- One table stalls for a tenth of a second when it doubles, with the lock held, and that would be the latency of every purge
  behind it. The first two rows store in the same way, so the 9 ms is most likely the scheduler.
- The tables are allocated with the first key, so an empty gate is one small allocation, and applying to it is one lock.

## Purges for fetches in flight

A fetch learns its tags from the reply, so purges of keys that nobody has yet must be kept for it. A hash map of them would
make the protocol thread pay for an insert and later a removal, at about three times the memory. An append-only log makes
the reply pay instead, on an HTTP thread, and in proportion to how slow its origin was: 0.18 to 0.42 ms and 1.6 MiB for a
fetch of 5 s at 40,000/s. That was small enough not to build the map. Pages are shared, so the scan holds no lock.

A frame older than the oldest fetch is not logged at all, so a catch-up of 8 million purges kept 0 bytes.

## Traps

- **Order.** A reply indexes its tags first and takes the log second. The other way round, a purge between the two is in
  neither. A test races them.
- **Ties.** "Began after this reader arrived" was first going to compare times. In a simulator everything happens in the same
  nanosecond, so it compares fetch numbers. `invalidate_all` does too, and so needs no clock.
- **A 304 can drop the tag that was purged.** The old copy's marks are checked as well as the new tags.
- **A late hard purge, older than a finished revalidation,** at first left the copy alone. See [revalidation](revalidation.md).
