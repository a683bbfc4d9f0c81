# Keeping the cache through a restart

Partly replaced by [A hundred million objects](a-hundred-million-objects.md): the gate's tables.

Partly replaced by [Late purges: clocks choose, and never decide](two-dates.md): the dating of what was missed.

**Problem.** A new agent made a new gate, so a deploy or a crash cost every copy, and so did a reboot with nginx's files intact.

## What to keep across a reboot

| Option | Verdict |
|---|---|
| Put the shared file on disk, and let the kernel write it | Not built. Pages reach the disk in any order, so after a power cut the bookmark can be ahead of the index. Hits dirty pages too |
| Keep a log of purges, and check each old copy against it | Not built. It grows by 27 GB a day at 40,000 a second |
| Write the whole index each time | Not built. At 144 MiB, either the writes are tens of MB/s or a power cut costs minutes of copies |
| Have workers flag the blocks that they change | Not built. A worker that is killed between taking a slot and flagging it leaves the old key on disk, deaf to purges |
| **Compare each block with a hash of what the file has, and append the differences** | Chosen. The scan took 0.25% of a core in a profile with the default index |

A checkpoint stops nobody, so it is not a picture of any one moment. That is safe because purge times only rise, and because the
bookmark is read first.

**The trap** is a copy that is newer than the checkpoint. Its slot is empty in the rebuilt gate, so the same key takes the same slot with
the same generation, and the old stamp matches again, with the purges in between forgotten. So a stamp says when it was indexed, and is
dead if that was after the checkpoint began. The time is read after the fetch has replayed recent purges, since a scan can see a
slot between its claim and that replay.

## Dating what was missed

The plan was to store each stream's clock offset, and bridge the outage with the wall clock. It turned out that neither is needed. A new
process dates every frame from before its first reading at that reading, which is later than every old copy. The price is one
more fetch of a page that was purged and fetched again while the agent was away.

That date also said how late a frame was, so a backlog would have passed for fresh frames and been pushed on. Lateness is now estimated apart.

## A bookmark from another history

"Restart every edge" used to be the cure when all logs were lost. A bookmark undoes that: the edge would take the new network's frames for
duplicates. It now waits until other nodes have shown that the streams reach the bookmark. Reading the bookmark's own frame again would be
proof, but a quiet stream's last frame may be past retention. So a rebuilt network that has already passed the bookmark, with the same secrets and era,
goes unnoticed, and the manual says to delete the state.

## Checks

- `tests/caches/test_reboots.py` reboots by a time namespace and a boot id of its own. Both caches keep all of 1,000 unpurged copies through SIGTERM
  and SIGKILL, and nginx through a reboot and a power cut. The disk loses nothing in that power cut, so `crates/shm`'s test cuts and damages a checkpoint at every byte.
- Twelve of the rules were removed one at a time, and a test failed for each. The first test of lateness passed without its rule, and was replaced.
- Half of chaos's edges keep their caches, and the checker demands that their bystanders survive. Planted bugs show that it catches a bookmark that is ahead, and one that is lost.
