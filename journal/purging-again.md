# Purging again

**The problem.** An origin whose replicas lag can answer the fetch that follows a purge with the old page. The receipt says `done`, truly, and the old price is cached for another day.
Publishers mend that with a timer of their own, which dies with their process. `again_after_s` moves the timer here. The second purge, the *repeat*, must be saved before the reply,
must never come early, must outlive its intake and a power cut to all, and needs a receipt that any intake can give.

## Options

| Option | Why it lost |
|---|---|
| Edges hold the timer | It needs no second frame. But an edge that starts during the wait skips the history, fetches the old page and never hears of the repeat. A receipt would need a new kind of progress in every ask |
| A file at the intake, copied to others | A second replicated store, with its own rules for wiped, old and removed disks. The origin leases took about 900 lines for that |
| The table of publishers | One round of Paxos for each batch, and every edge would install each change |
| The history | It has the text, but it is written after the reply, and to two disks only |
| Marker words among a frame's purges | The fewest bytes, as the purges need no copy. But gates would apply the markers, and each reader of frames would have to keep a record's words together |
| **Frames of memos in the intake's own stream** | Chosen. Saving, copying to an empty disk, changes of voters and proof against liars all come with the frame. Neither the wire nor a frame's stored form changes |

## The rules

A frame whose first word is a fixed mark holds *memos*, and no purges. Edges pass it on unread.

1. The intake saves the purges, and then a memo `Again` with a copy of them and the wait. The ID is the memo's. So an intake that has synced as far as an ID has seen what it asks for.
2. **Every** intake times every request, from when it first has the memo. It waits a tenth longer than was asked, in steps of 8 s that a peer's clock must show too. No wall clock counts.
3. The intake that took the request sends the purges again. Any other does so 2 s later for each intake that is in touch and comes before it. So a dead one costs nothing, and nobody is elected: a repeat that goes twice costs a fetch.
4. Once a majority has saved the repeat, its sender writes a memo `Repeated`, with the position. An intake forgets a request when that position is done. A receipt covers both purges when the request is forgotten.
5. An intake with requests waiting writes a memo `Waited` for each 2 s that it has timed. One that starts takes those off its waits.
6. The marks say how far every request is finished. A start reads the log from there.

`Repeated` and `Waited` state facts, so it does not matter whether their own frames are saved, or in which order they come.

## What looked simpler, and is wrong

- **`Repeated` right behind the purges.** That saves a state. But an intake can hold both frames while the sender's next epoch covers them with an empty one. Their position is then done, though no edge had them.
- **A due time on the stream's clock.** That clock runs on one machine, and crosses a restart by the wall clock.
- **No `Waited`.** Each rolling upgrade would begin an hour's wait again, and hourly ones would put it off for ever.
- **One mark for each stream, at its first unfinished request.** A request and its `Repeated` can lie in different streams, so each start would send some again. The mark is now the whole of what was synced at one moment.
