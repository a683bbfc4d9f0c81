# Sizing the log and the history from the disk

**Problem.** The caps were 16 GiB for the log, and 64 GiB or an eighth of the room for the history. A purge takes 9.3 bytes of log and 5.4 to 8.7 of history on each intake.
So at 100,000 a second the log kept 5 hours and the history about a day, while the manual said 26 hours and seven days. The history had no alert, and the log's did not say how short it was.

This was decided by arithmetic. Nothing has been run with hundreds of gigabytes.

| Option | Why not |
|---|---|
| Larger constants | 90 and 500 GB would fill most disks. A full disk deletes the whole history, since even deleting rows needs room |
| A share of the disk's size | It takes no notice of what else is on the disk |
| Leave a tenth of the disk free | On a disk that others keep fuller than that, the log would shrink to nothing |
| A share of the room that the disk would have without it | Chosen. The history already went by that, and the two need not know of each other |

The log has three quarters of its room, and the history two thirds. If both want more, they settle at a half and a third, and a sixth stays free.

A tester found that too little on disks of 24 to 128 MiB. The spool may be as large as the history's limit, so at 350,000 purges a second the disk filled and the history was deleted. 512 MiB are now set aside first.

| Disk | At 100,000 a second: log; history | Before |
|---|---|---|
| 50 GB | 7 h; 4 to 7 h | 5 h; 1 to 2 h |
| 250 GB | 26 h; 1.2 to 1.9 days | 5 h; 7 to 12 h |
| 1 TB | 26 h; 6 to 7 days | 5 h; about a day |

Under about 35 GB, a busy history now leaves the log less than its former 16 GiB. A `max_disk_mib` that is set is the log's cap, whatever the disk has, as before.

- **The log's cap falls by two segments at a time.** If another program fills the disk, a quarter of 87 GB would otherwise be deleted inside one commit, with acknowledgements waiting.
- **It stays between 128 MiB and 128 GiB.** Below that the handling of a full disk takes over. The upper limit is for the index, which is in memory, and is about a thousandth of the log.
- **Each commit added up every segment's index, three times.** That was 1,000 segments, and would have been 5,000. Each segment now carries a running sum.

*Reach* is measured and not forecast. The log's is the age of its oldest segment. The history's is that of the publisher which has lost most.

**Left.** An eviction from the history first sums all rows by publisher, on the thread that writes. That grows with the file, and records are dropped, with a gap noted, if 64 MiB wait meanwhile.
