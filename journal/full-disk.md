# A full disk

## The problem

A failed write poisoned the log, and a full disk was one such failure. Lowering the limits did not help, because a segment was deleted only after
its discard mark had been written, and that write needed room. On a 3 MiB tmpfs, a lone intake acknowledged 76 of 150 requests of 5,000 tags,
refused the rest, and was not ready 10 s after a restart.

## Options

| Option | Verdict |
|---|---|
| Watch the free space, and lower the cap ahead of time | Not built. Other files and quotas can still fill the disk, so the failure would need handling as well. |
| Keep a reserve file to delete | Not built. A log from an earlier release has none, and another process can take the room. |
| Delete first, and write the mark afterwards | Built first, in e229c14. Until the mark is written a crash looks like damage, which counts against the minority of bad disks. |
| Put the mark in the checkpoint, then delete | Chosen, in 35cdcb7. The checkpoint is overwritten in place, so it needs no room. The order above remains for a file system that refuses even that. |

To the protocol a write that waits for room is a slow disk, which is always safe. So the intake votes again with no new epoch and no restart.

## What failed

- The test of random faults found that opening could delete a segment and still return its frames as held. Opening now leaves that to the first commit.
- A disk smaller than one segment left nothing to delete. A small log now has small segments.
- That test demanded that frames above a gap survive a full disk too. They are no vote, and there may be no room to move them, so it now lets them go in that one case.

## Result

On the same tmpfs all 150 requests were acknowledged, and 10 segments were dropped early. With another process holding the disk full, the intake refused
purges, lived through two restarts, and was ready 0.21 s after the room was freed. That is one run, on a busy machine.

A single commit that is larger than the whole disk still waits for ever.

## Frames that nobody else had

Chaos then showed that "oldest" is not "spare". In seeds 1200320 and 1101306 a full disk deleted frames that the others had yet to copy, behind 90% loss or before a wipe. Every edge that lacked them took the last resort.

| A segment may go once | Verdict |
|---|---|
| It is some minutes old | Needs no word from the protocol, but a split can last longer, and a small disk would refuse purges with every peer well |
| A majority has saved it | That majority includes this disk. Of three intakes one copy is left, and one wipe loses it, as in 1101306 |
| Every intake has it | One dead intake would stop every small disk |
| **A majority has it without this disk** | Chosen. Deleting then takes nothing from what `saved` promises |

Of three intakes that still means both others. So a peer that has copied nothing for two minutes is left out, since refusing every purge is worse than a risk of the last resort.
The configured cap and retention do not wait. In `full-disk-and-a-wipe-1.toml` two caches were emptied before, and none now. These were reasoned, and only the last was built.
