# Remembering where intakes are

Replaced by [Changing the intakes while they run](changing-intakes.md).

**Problem.** Nodes learned a replaced intake's address only in memory. It was reported that a restart of seven intakes, after two had moved, founded an era and emptied every cache.

I could not reproduce it with two. On loopback I tried 3, 4 and 7 intakes, with and without an edge, with kept and empty disks, and outages of 1 to 30 s, and six runs of the simulator.
Each time the moved intakes found each other through one that had stayed. It does happen once an intake's config names no running intake and nobody's names it:
with all three of three moved, the restart founded an era. That is the test now, and it fails if the files are deleted.

| Option | Verdict |
|---|---|
| Put the addresses in the table of publishers | Not built. An intake puts its table in force only once it has heard a majority, which is what it needs the addresses for. |
| Treat remembered addresses as seeds | Not built. A recovering intake's profile is not followed, and reports go to one address for each index. |
| Replace the configured addresses with the remembered ones | Kept for edges. At an intake it would change which machine counts as an index's home, so a stale file could matter to safety. |
| **An intake starts its overlay from the remembered addresses, and any report outranks them** | Kept. Nothing that is safe reads the file. |

An address is remembered only once its intake is heard recovered, or has confirmed the edge. It is stored with the configured one, so that an edit of the config wins.

The same file keeps the packet key. That brought one trap: intakes that all restart with different remembered keys cannot form the majority that would release their tables.
So the table's version is remembered with the key, and an intake gives another intake its key before it has a table in force.

The number of intakes and their cities are still fixed.
