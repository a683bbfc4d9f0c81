# Branches: a position used twice is found out

**The problem.** An intake that goes on with a bare majority [skips epochs by its wall clock](coming-back-without-a-wipe.md). A snapshot that brings its clock along skips too few, and opens an epoch at or below a forgotten one.
Whoever holds the forgotten frames takes the new ones for duplicates. The expected-failure test showed only the ID that was given out twice. Reading the code showed three wrong answers behind it:
an edge is confirmed without a purge, a returning intake confirms without it, and an intake takes a forgotten frame from an edge and votes for it in the new one's place.

No rule can prevent the reuse. The same snapshot, restored twice, gets the same input, so its second epoch cannot always be the higher. It can only be different.

## Options

| Option | Verdict |
|---|---|
| Skip by the peers' clocks too | Still a clock, and whole sites are restored together |
| Random epochs, or a random first sequence number | 24 bits are too few, and a lower epoch is as bad as an equal one |
| A name in every frame and grant | That is an era, and costs bytes on every link for ever |
| One hash of all names in each grant, and a check of each copy when it changes | Each intake that returns would cost a check of every copy |
| **Names between intakes, and links at edges** | Chosen. Frames are unchanged. A report grows by 3 bytes for each intake, or about 12 for one that has skipped |

[The rules](../docs/developers/recovery.md#forks) are in the manual. The skip by the clock stays, but only to make forks rare, since a fork empties the caches that it has misled.

Edges need no name to find a fork. They already follow the links back from each vouch, but stopped at the first position that they held, without comparing the frame there. That comparison also replaces
[the trial of a bookmark](a-bookmarks-witness.md), which tested one stream and let a lease through meanwhile. A bookmark now has 40 bits of link for each stream, in the words that held its positions.

## Wrong guesses

- **That naming the epoch at intakes is enough.** Edges pass forgotten frames to intakes, and their tags were true. The name is now in the tag's key.
- **That only the intake on the lower branch need sweep.** Others copy from its log in chunks, which need no tags. So overlapping branches both end, and all who held either sweep.
- **That an edge which cannot check a link should empty its cache.** A landmark can die with its intake, with no fork at all. Such an edge checks each copy once.
- **That any doubt which is 5 s old is a fork.** A cut-off intake's later frames pushed the needed link out of the history, and the doubt was timed across the split. At the heal, 42 of 1,000 real servers emptied their caches.
  An edge now keeps its last 512 proven links, and only an unbroken series of vouches counts.
- **That a fork always shows at the junction.** A log can go on serving the other branch's frame above it. The last resort for a stall hid that, until it was removed.

## Checking

The model no longer assumes that a skip passes anything: each is of one epoch. It breaks without the branch, without the branch in the tag, and without the sweep.
Edges are not in that model. `a_snapshot_whose_clock_goes_back_with_it_…` runs 32 cases on the real protocol: the same epoch or a lower one, the third intake back or not, the edge running or resumed, and the new history shorter, longer or 20 epochs on.

## Shields

A shield met a child's demand by its proven positions. One that held forgotten frames, and heard its child before any intake, handed over a purged copy, which the child then kept.
So a position now counts only together with its branch. Each lease carries one name for the branches of all streams, and a demand repeats that of the child's last lease.
The shield goes by positions only if its own last lease has that name, and only in the epochs that the child's lease reached. Otherwise it must hold the very frame.

| Option | Verdict |
|---|---|
| Count positions only while the shield is confirmed | In the test its last lease lasts for 3.5 s after the purge is acknowledged |
| Take no purge until a lease after a skip | A bare majority would need 12 s, where 7 are promised |
| Refuse a link that differs from the shield's own at that position | In a lower epoch the shield has no frame there, just as when the child's frame was written off |
| Meet a demand only by its link | A child that is cut off or catching up would go to the origin, which is when the origin most needs its shield |
| Take the name from each vouch | A vouch comes before its frames, so the name would be put on another branch's |
| **Take it from the lease** | Chosen. It costs a byte in each grant, or five after a skip. A child goes to the origin while it catches up across an intake's restart |

The name alone is not enough, as `lab/model/src/shields.rs` shows in four steps: a child proves the new branch's frames before it has a lease that names them. With both rules its 302,589 states are safe.
A child that is itself on the forgotten branch can still refill from such a shield. It empties or checks its cache before its next lease, as any edge there does.

A purge's ID has 16 bits of its branch's name, in place of 16 of its 40 bits of check, and only after a skip. A longer ID would have had room for all 32, but its length would then have changed at a network's first power cut.
So one fork in 65,536 could still repeat IDs.

That was later given up. A name now has 64 bits, all of which are in the ID, so an ID on a branch has 48 digits. Every stored name was a varint, so widening it needed no new record or memo.
A new name is never under 2^32. That tells it from an earlier release's, which keeps its 16 bits in IDs and memos, so requests that wait across the upgrade still match their branch.
A memo holds one purge fewer, and the log remembers 32 former branches in place of 48, so that both still fit. A report grows by about 10 bytes for each intake that has skipped.

If the third intake returns with more of the very same epoch, edges on the new branch empty their caches too.

## Receipts

Intakes still counted edges' progress by position alone. After a fork on real processes, `wait=connected` gave 200 with every edge `applied`, while all hit the old page for a second or two.
`done` was right, since an intake that has skipped first waits out every earlier lease.

Asks, roll calls and sightings now carry the name too, at a byte each, or five after a skip. An intake counts positions only under its own name, and forgets those that it has noted when that changes.
So after any skip a server is `pending` until its next lease, and one that is down is no longer counted as `applied` for earlier purges.
In one run of the same fork, none of 30 waits was followed by an old page. Those for `connected` took 6 to 8 s.

Two cheaper ways were rejected on paper. An edge in doubt could report nothing, but it asks before it has heard the vouch that raises the doubt, and noted progress only rises.
Only marks with a true link could count, but a member takes its courier's mark by position, and an edge that has skipped to its position has no link.
