# Five seconds of full disks deleted a stream's whole history

**Found by** a model tester of networks with a past.

**Seen.** Another program filled two neighbouring intakes' disks for 5 s. None of 100 earlier purges had a record afterwards.

**Cause.** At its first failed write, each keeper deleted its file and counted on the other. A disk that was only nearly full did much the same, since the cap followed the free room within a second.

**Fix.** `crates/history/src/room.rs`. The history holds a reserve, and gives that to the log in place of its records. It then writes nothing, and keeps new rows in memory.
The cap is the largest share of the last two minutes. The file is deleted only if the disk has stayed full for that long, and is too full to evict rows.

**Wrong guess.** The first rule timed how long the file had been over its share. A busy history is always at its cap, so it would have had no patience left.

**Not chosen:** deleting the file if the other keeper says that it is whole. Both can hear that at once.

**Cost.** Up to 64 MiB of disk. A log that outgrows the reserve waits up to two minutes for more room.

**Tests.** `disks_that_are_briefly_full_at_both_keepers_cost_no_record`, and those in `room.rs`.
