# The edge's disk

**The problem.** The built-in edge is the only shield, and its copies ended with its process. It must hold terabytes within `memory_mib`, be ready in 10 s, and never serve a wrong page from a bad disk.
All figures are single runs on a shared 32-core machine with a load average of 45 to 70, so rates vary threefold and CPU time is the steadier figure.

## Where the records lie

A million values of 1 KiB and 64 readers, by `benchmarks/disk/run BIN stores 1024 1000000`:

| Store | Writes/s | On disk | Cold reads/s | Warm reads/s | To open | Memory then |
|---|---|---|---|---|---|---|
| The roofline: a plain file, with no table or checksum | 406,000 | 977 MiB | 102,000 | 2,265,000 | 0.06 ms | 3 MB |
| **A ring with its hash table in the same file** | 141,000 | 1,145 MiB | 79,000 | 1,284,000 | 0.3 ms | 3 MB |
| foyer 0.22, with its defaults | 139,000 | 3,930 MiB | 22,000 | 27,000 | 944 ms | 167 MB |

foyer's reads crossed from plain threads to its runtime, which a busy machine punishes, so they did not decide it. Its index did: it is in memory, and is rebuilt by a scan. Scaled to 100 million copies, that
is 16 GB and a minute and a half. The ring is under 200 lines. It pays with a second read for a cold bucket, and with a table whose size is fixed, so a new `disk_mib` starts empty.

A record has all of a URL's variants. That keeps their order, and which hides which, at the cost of writing all again for each new one.

## Keeping an older version from coming back

Version 1 is on the disk and still of use. Version 2 is served after a `POST`, a check or a late read, perhaps with other tags or as private, and its write is dropped or lost. These options were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Erase the entry and sync before the reply | A disk that hangs for two seconds must then be given up whole, and an old copy of the file undoes it |
| Check every copy after a crash | An origin request for each of 100 million copies |
| Revoke on every fetch | A sync for every miss, and the ledger's rounded dates would kill the new record too |
| **A record has a stamp of its own, and is revoked by a purge in the edge's gate when a useful copy is superseded or the disk's answer is unknown** | It needs a journal for the seconds before a checkpoint, but so does a `POST` |

The store knows what to revoke because a key's entry in memory, even an empty one, covers all that the disk could serve. A fetch looks again when its reply comes, since the entry may have been evicted.
With revocation taken out, three tests in `crates/larkspur/tests/disk` fail: the lost write, the old disk and the hung disk. The random test of going back did not, so it shows only that the ordinary path is right. The rule is not in the model checker.

Four things meant something else in the next process. The table's lineage is left out of a record's name, and the owner and origin are put in. Partitions are keyed by the fingerprint key, and no longer at random. A stamp's times are unknown, so
a record has its age, and a child takes such a copy as infinitely old. A shield's last write-off is also a soft purge of a key that children's copies carry.

## Against nginx

Pages of ten times `memory_mib = 128`, each read once in a pass by 64 readers, with every body checked and four cores for the cache. Reads a second, and µs of CPU for each, by `benchmarks/disk/run BIN 128 BYTES`:

| Pass | 64 KiB, edge | 64 KiB, nginx | 16 KiB, edge | 16 KiB, nginx |
|---|---|---|---|---|
| Filling | 1,984, 508 | 4,993, 217 | 4,526, 350 | 13,607, 150 |
| From the kernel's cache | 8,327, 105 | 18,939, 50 | 18,068, 73 | 44,984, 38 |
| Cold, after a restart | 6,372, 258 | 5,258, 167, and with `aio threads` 10,542, 170 | 10,817, 158 | The run was cut short |

No read after the fill went to the origin. The edge was ready in under 0.5 s, and peaked at 129 to 153 MiB. With `disk_mib` at 1 TiB and the same 1.25 GiB in it, it was ready in 290 ms.
An earlier run gave the edge 26,230 warm reads of 64 KiB at 97 µs, and nginx 1,444, but that was a stall which went with `tcp_nopush` in our config.

**So a read from the disk costs about twice nginx's CPU.** nginx sends a file unchecked. The edge copies it in, checks it, indexes its keys and evicts another copy. A profile was flat but for the kernel's wake-ups and the allocator.
Sharding the store's lock and judging a record without indexing its key are the next steps.

With the disk off, a hit took 17.3 to 19.4 µs of CPU, and 17.4 to 19.8 before: six runs each of the dev profile, side by side.

## What failed

- Reads from the disk first took their memory from the share for arriving bodies. With 64 readers of 1 MiB pages they lost it to fetches, and each loss revoked a good record: three passes over 1,280 pages fetched 1,167, 1,172 and 1,155. With a share of their own, it is
  981, 751 and 569. The rest is the limit on arriving bodies, which is 16 MiB there. Writing bodies as they arrive would lift that, and the limit on a body's size.
- The journal first noted the ring's head only every 5 s. An old copy of the file then brought back a page that had been overwritten and fetched anew. It is now also noted after each 64th of the ring.

## Why no wrong page is served

| Rule | What it rules out |
|---|---|
| A record has its whole key, with the host's owner, origin and generation, under a checksum that is seeded with the file's identity and the record's position. | Damage, torn writes, another page, another edge's file |
| Each copy has its stamp, which the gate judges on every read. | A purge that came while the copy was on the disk, or the edge was down |
| When a reply supersedes a copy that could still be served, or the disk cannot say what it has, the edge *revokes* that URL's records with a purge in its own gate. | An older version coming back because the newer one's write was dropped, lost or undone |
| Such purges, and those of a `POST`, are written to the journal before the reply is sent. | A crash before the gate's next checkpoint |
| Unless a note in shared memory or a clean close vouches for the journal, each earlier record is revalidated. | A power cut, and a journal that failed or hung |
