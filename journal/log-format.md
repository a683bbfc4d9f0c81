# The intake's log

The log takes up to 1,000 commits and 10 MB a second, with frames of seven streams out of order, and must serve
chunks of any one stream from an hour of them. Figures are from `cargo bench -p larkspur-log`, on ext4 on a virtual
disk, on a 32-core machine that was also compiling (load average 6 to 10). Reads are from the page cache.

## Appending against zeroing ahead

An append changes the file's size, so its sync also commits the file system's journal. A write into zeros that are
already on disk does not. Commit 884c124 grows a segment by zeros in steps. Three alternating runs of 3,000 commits
each, in µs, as the range over the runs:

| Growth | 40,000/s: mean | p99 | 10 MB/s: mean | p99 | worst |
|---|---|---|---|---|---|
| Append | 364–389 | 790–884 | 511–651 | 876–1,063 | 9,287 |
| Zeros, 256 KiB ahead | 274–342 | 542–1,215 | 323–389 | 1,316–2,069 | 10,663 |
| Zeros, 1 MiB ahead | 287–320 | 530–640 | 346–381 | 1,465–2,459 | 108,735 |
| Zeros, a whole 16 MiB segment | 283–353 | 613–672 | 339–403 | 593–1,002 | 91,199 |

(One append run at 40,000/s also had an 83 ms stall, and one 1 MiB run the 109 ms above. Only the whole-segment stall
of 80 ms or more came in every run.)

I expected zeroing to halve the commit. It saves 0.07 to 0.25 ms, of an acknowledgement that waits tens of milliseconds
for other cities. It writes every byte twice, and has a worse tail at 10 MB/s unless another thread prepares the
files. Plain appends stay.

## The index

An entry for each frame would be 25 million an hour. An entry for each chunk is tiny, but a stream of one frame a
second beside one of 10 MB/s would have a chunk spread over 2.5 GB. So an entry covers the frames of one chunk that lie
close together, and the reader filters. The longest extent, on a log of 1.2 GB:

| Extent | Index, 7 equal streams | Chunk read there | Chunk of 200 frames/s beside 10 MB/s | Chunk of the fast stream |
|---|---|---|---|---|
| 64 KiB (commit 91db15d) | 2.1 MB | 119 µs, 104 MB/s | 2,041 µs | 161 µs |
| **16 KiB** | 8.2 MB | 90 µs, 137 MB/s | 301 µs | 112 µs |

These are single runs. The scan of the fast stream is the same work in both, so about a third is noise, and the third
column is the real difference. Frames in a hostile order could still need an entry each, so the index counts against the
disk cap. Opening checks every record, which takes 0.4 to 0.9 s for 1.2 GB. That left no reason for index files.

## Finding records after damage

- Fixed pages, as in LevelDB, need no secret, but lose the rest of a page with each damaged byte.
- Byte stuffing makes boundaries unambiguous until damage itself makes a boundary inside a payload.
- A checksum seeded with a secret and the offset loses only what was hit. This was chosen, on argument alone.

The salt was first to go in a segment header, where one bad sector would have cost 16 MiB. It is in the file's name.

## Traps

**A failed sync.** The next process reads the commit from the page cache, syncs with success, and votes for frames that
are not on disk. Recovery writes the last commit again. The in-memory disk behaves as Linux does here, and three crash
tests fail without that write.

**Discarding across a gap.** The simple rule raises `discarded` to the highest position in the deleted segment. But an
intake that died may have left frame 11 with its peers and frame 10 nowhere. An hour later they would all claim both,
and every edge would flush its cache for a frame that never existed. So frames above a gap are copied forward, up to
1 MiB at a time, and `discarded` stops at the gap.

**Corruption with nobody to repair it.** Leaving damaged frames out is right when peers have them. A lone intake took the
hole for its unacknowledged tail, and opened its next epoch over it. In the simulator, with a region cut off meanwhile,
`never-lost` failed in 6 seeds of 6. The first cure had a lone intake's log call its whole stream discarded. The next section replaced it.

Retention was going to compare frame stamps with the stream clocks. A clock of the log's own, which adds up running time,
needs nothing from the protocol and works for a stream whose intake is dead.

## Knowing what was lost

Recovery saw only holes and gaps between files. On real processes an edge slept through a purge, and the purge's segment was then damaged, on a
lone intake and on all of three. Release 0.1.0 said `done` and served the old page in 11 of 12 cases: the oldest or newest
segments missing, the newest an old copy, all files but one gone, and on three intakes a middle segment an old copy. My first version of that test passed
on the old release, because the push waited in the frozen edge's socket.

| Option | Why not |
|---|---|
| Name the oldest segment in each `State` | Mends the example. The newest file can still vanish unseen, and three damaged intakes still skip the hole. |
| Flush every edge whenever a majority reports damage | Old, mended damage is reported for an hour, so restarts would flush again. Edges that missed nothing would flush too. |
| A damaged intake withholds its answers until it is mended | Needs nothing new on the wire. But one disk that loses an unacknowledged frame could then flush the world. |
| **A checkpoint of how far each stream was held** | Chosen. It says exactly what is missing, whatever happened to the files. |

These were weighed by argument, and only the last was built (775a636). An acknowledged frame was on a majority. So if it is lost everywhere, a majority lacks frames that it once held,
and each says so in its reports. Nobody recovers until that is no longer a majority. They mend each other, and after a lull of 2 s call the
rest discarded. This also replaced the wait for a visible gap, which could not see a lost tail.

The checkpoint costs a second sync for each commit. Syncing it once a second would leave the last second unprotected after a power cut, which is when files get lost.
Three alternating runs of 3,000 commits, in µs, on a very busy machine (load average 45 to 51 on 32 cores):

| | 40,000/s: p50 | mean | 10 MB/s: p50 | mean |
|---|---|---|---|---|
| One sync (ab9aa33) | 344–543 | 933–1,266 | 563–1,971 | 667–3,902 |
| Two | 462–565 | 988–2,045 | 673–785 | 1,294–2,539 |

Earlier, at a load of 56 to 140, the p50 with two syncs was as high as 3,455 and with one 759. The noise is larger than the difference, so expect up to twice a disk's sync time.

A segment deleted under three *running* intakes showed another fault. The first to restart waited for frames that the others claimed and could not read,
and was not ready after 90 s. Now they give such frames up, and it was ready in 23 s.

A whole folder that is put back from a backup on a majority still cannot be seen. Neither the disks nor a sleeping edge hold any trace of the purge.

## New edges emptied their caches after a loss

The outside check deleted segments on every intake and restarted the edges beside them. Eight of nine took the last resort, though they had missed nothing. There were two causes, and the
script that reproduces it fails with either mend alone. Three logs had once held one more frame than the others, and gave it up after those had opened their epochs. And a new edge took its
starting point from an intake that was still recovering. Intakes that give frames up now agree on the loss before they open, and a recovering intake's digest starts nobody.
