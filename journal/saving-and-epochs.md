# Saving on a majority, and epochs without an agreed end

**Problem.** An acknowledged purge must survive three lost disks, and a frame is pushed before it is saved, so its
position may be in 4,000 caches and on no disk.

## How many copies

| Option | Acknowledgement | What happens when two intakes are cut off together |
|---|---|---|
| Two cities | The round trip to the nearest intake | They keep acknowledging, so nobody else can know that they hold every purge, and the whole world revalidates |
| A majority | 77 to 169 ms on the measured world | The larger side can always know, and keeps its hits |
| A majority, before pushing | The same | The same, but every purge is a round trip later |

This one was decided by argument, not by building both: the first row breaks `not-hiding` by construction. Measured in the
simulator at 10% loss, acknowledgement is 159 ms at p95, against 169 ms for a direct round trip to a majority. It is under that
floor because frames reach other intakes by the push's detours.

## Closing an epoch

LogDevice's recovery (its `docs/Recovery.md`) agrees on where the old epoch ends and writes a bridge record. That needs a
round of consensus which must itself survive a crash. I started there, and then saw that a log reader needs one history and a cache
does not. A prefix only has to mean "I hold every *acknowledged* frame up to here". Then the frame that opens an epoch states a fact, "nothing
between here and there was acknowledged", and two openings with different ends are both true. What a node holds becomes a set of spans,
an opening is a long span, and there is no closing protocol at all.

The same trick mended a bug that the simulator found later. After a split longer than retention, the cut-off intakes had discarded the second of refused
frames that only they held. At the heal the majority saw a gap that nobody could fill, and all 25 edges that had never been cut off emptied their caches.
Now an intake covers its refused frames with an empty one every 3 s (21ffbd8).

## One message

Votes, fences, crash vectors (the idea is from Michael et al., *Recovering Shared Objects Without Stable Storage*; I read its abstract), recovery
and confirmation are all one periodic report of durable state. Each intake's epoch is its crash counter. Recovery turned out to be a confirmation
with a stricter quorum, so they share their code. Nothing is retransmitted on request, since the next report says it all again.

## What was wrong

None of these lost an acknowledged purge within the stated faults.

| Fault | Found by | Cure |
|---|---|---|
| A replaced machine and its replacement outbid each other for ever | Review | Wait while any holder of the seat is in touch, and add jitter after a tie |
| Very late reports of a dead process kept its successor waiting 15 s | Simulator | Only a report that echoes a recent nonce counts |
| Requests were refused in the round trip after a heal or a pause: 6 of 60 chaos seeds missed `accepts` | Simulator | They wait up to 500 ms. Excusing that moment in the checker was proposed, and refused. 0 of 120 seeds afterwards |
| One peer's "gone" made an intake give up frames that others still had | Review | Give up only what every peer that is ahead has discarded |
| With *all* disks lost, epoch 1 was used again and edges dropped new frames as duplicates | Review | Listen to the gossip's clocks before the first epoch |
| Damage in different places on every disk shortened every prefix, and the opening skipped acknowledged frames: stale reads in 4 of 12 seeds | Review, then simulator | Wait while peers still mend each other. 0 of 24 |

The last two are beyond the stated faults, but they are how real disasters look.
