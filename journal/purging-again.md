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

1. The intake seals the purges, and behind them a memo `Again` with a copy of them and the wait. The ID is the memo's. So an intake that has synced as far as an ID has seen what it asks for.
2. **Every** intake times every request, from when it first has the memo. It waits a tenth longer than was asked, in steps of 8 s that a peer's clock must show too. No wall clock counts.
3. The intake that took the request sends the purges again. Any other does so 2 s later for each intake that is in touch and comes before it. So a dead one costs nothing, and nobody is elected: a repeat that goes twice costs a fetch.
4. Once a majority has saved the repeat, its sender writes a memo `Repeated`, with the position. An intake forgets a request when that position is done. A receipt covers both purges when the request is forgotten.
5. An intake with requests waiting writes a memo `Waited` for each 2 s that it has timed. One that starts takes those off its waits.
6. The marks say how far every request is finished. A start reads the log from there.
7. An intake whose log drops a request that still waits writes a memo `Copied`.

`Repeated` and `Waited` state facts, so it does not matter whether their own frames are saved, or in which order they come.

## What looked simpler, and is wrong

- **`Repeated` right behind the purges.** That saves a state. But an intake can hold both frames while the sender's next epoch covers them with an empty one. Their position is then done, though no edge had them.
- **A due time on the stream's clock.** That clock runs on one machine, and crosses a restart by the wall clock.
- **No `Waited`.** Each rolling upgrade would begin an hour's wait again, and hourly ones would put it off for ever.
- **One mark for each stream, at its first unfinished request.** A request and its `Repeated` can lie in different streams, so each start would send some again. The mark is now the whole of what was synced at one moment.
- **Two submissions, the purges and then the memo.** It was built first. It takes two rounds, and a sender that hangs up between them has purged without a record in the history.
- **A receipt that covers both as soon as the request is forgotten.** A publisher that serves stale is done later than leases are. So an intake keeps the highest position of a forgotten repeat, and its value every 8 s, and the publisher's own `done` must reach that.

## A log that wraps during the wait

Rule 7 came later. A model tester gave the logs 4 MiB and filled them during a wait. A rolling restart then lost the repeat, and its receipt said `both`. The default cap needs an hour at 500,000 keys a second for that, but a full disk needs far less.

| Option | Verdict |
|---|---|
| State it as an assumption | It was one. But a purge that was confirmed as saved is lost, and that can be prevented |
| Retention spares what a waiting request needs | The log then has no cap. On a full disk the intake could not write the repeat that would free it |
| Check every copy once, an hour after a start that finds a hole | An empty intake always finds one, since the others' logs begin somewhere |
| **Copy the request forward** | Chosen. It keeps its ID. The `Waited` memos that went with it are lost, so after a restart the repeat is later, and never earlier |

The mark of rule 6 now moves only while the intake has all that the others have saved. Otherwise an empty one would pass a dropped request before it had the copy.
The scripted test gave a false receipt without the copies. The model has no retention, so this rule is not in it.

The copy is written in the tick after the log has dropped the request. An intake that crashes in between forgets it, and says `both` early, though the others still send it.

## A sweep over a request

A model's review found another way to the same false receipt. Two of three intakes save a request, one dies, and the other comes back on an old disk. Its sweep stands in for the first purge, but not for the second,
and the intakes that went on took a request that they had never read for a finished one.

| Option | Verdict |
|---|---|
| A second sweep, 66 minutes after each | It loses nothing even if the holder never returns. But every power cut would check every copy twice, for a feature that few use |
| **Remember what sweeps have covered** | Chosen. The marks keep the last 64 such spans. No receipt covers the repeat of an ID in one. The holder copies the request when it returns, and the others take the copy |

Such a receipt stays at `first` even after the repeat, since saying more would need a record for each request. An intake that joins after the logs have dropped the sweep knows nothing of it, and says `both`.
That is false only if the holder has stayed away for as long. The model has no sweeps.

## Measured

`cargo test -p larkspur --test purging_again`: three intakes and two edges, on a machine at a load of 45. One run each, from sending to a receipt that covers both.

| Fault, just after the reply | Asked | Done after | Times that it came |
|---|---|---|---|
| Its intake's clocks run five times as fast, and every wall clock leaps two hours | 25 s | 28.0 s | 1 |
| Its intake is killed for good | 25 s | 28.6 s | 1 |
| It is wiped | 25 s | 29.6 s | 1 |
| It is removed | 50 s | 56.4 s | 1 |
| All lose power for 5 s, and it loses its disk | 25 s | 33.6 s | 1 |

Two publishers then filled their shares of one intake's room, with 180,000 requests of one key and 60 s. Each other intake grew by 18 MiB, or 100 bytes a request.
All three lost power after 43 s. Each edge then had exactly 360,000 purges, the first repeats 73 s after the first request, and the last about 75 s after the last.
A key costs three times 8 bytes on the wire, and a request about 20 more.

The model has 14 million states with three restarts. The scripted network passed 150 seeds of random faults. Its tests fail without the second clock, without `Waited`, and without reading the log.
They first passed with `Repeated` written too early, since other intakes sent the purges before the misled one was back, so one now looks at the frames themselves.

**Not measured:** a start that must read an hour of a busy log, which it does one chunk at a time. Until it has, it sends no repeat and calls none done, and the next intake sends them 2 s late.
