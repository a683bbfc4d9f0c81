# Recovering while intakes are missing

Replaced by [Intakes come back without a wipe](coming-back-without-a-wipe.md).

## The problem

A starting intake cannot tell that its disk is old, so it needed a majority of recovered peers, or all of them. If four of seven crashed and one stayed down,
the world stopped caching until an operator stepped in. The aim is that any majority of running intakes recovers by itself, whatever its disks hold.

"Remove everything" can stand in for any lost purge. The hard part is to keep positions unique, and to have one majority at a time, with no memory to rely on.

## The first design: an era for each stream

Until ade1563 an intake skipped to an epoch that was a multiple of 16,384, and an edge emptied its cache when a frame carried it across. That needed no change to the wire or the log.
But with a bare majority the model found two runs among three intakes, each with only one bad disk:

- An intake is wiped, and begins an era with one peer. It is wiped again, and begins the same era with the other. Positions repeat, so edges drop new purges as duplicates.
- A replacement begins an era with one peer, while the old machine goes on with the other. Each side has a majority.

So it took all intakes but one, of at least five. Each intake also began an era of its own, and edges emptied their caches several times running.

## Options for a bare majority

Only the last was built. The others fell to a run worked out on paper.

| Option | Why not |
|---|---|
| Number eras by the wall clock | An epoch has 24 bits, and a stopped or wrong clock repeats a number. Safety rests on no wall clock today. |
| Edges as witnesses of used epochs | The one edge that saw the era may be cut off. It serves as a shortcut, never as a proof. |
| Treat an empty disk as missing | An old copy looks sound, and two of three with one empty disk would wait for ever. |
| Random bits in the epoch alone | Positions no longer collide, but the later era may be the lower. An edge that holds the higher takes every new frame for held. |
| A random name, only in grants | Frames of two eras mix by gossip, and the edge that ends up with both knows only one name. |
| **One era for the whole network, with a random name in every message** (5b050f9) | Chosen. It costs one byte in each datagram, and five or six after the first era. |

Eras form a lattice, as fences do: the higher number wins, and two names for one number give the next number with no name. Meeting an era raises every fence to its floor, so the
rules that void a restarted intake's votes void the old era's too. Its frames are given up by the discard mark that retention uses, so no log is cut. The phase in which an intake waited for its era to be saved is gone.

The wait of 20 s is not for safety. It only gives the missing intakes a chance to spare the refetch. Old leases need no wait either: they are true, and a recovered intake already settles nothing for 10 s.

## Wrong guesses

- **That anyone in a new era may open it on a bare majority.** A wiped intake cannot tell a new era from one that has been in use. Only the process that drew the name can, so it names the founders.
- **That the highest era is the newest.** Two intakes found era 2. One is wiped, and founds era 1 with the third. When all three meet they move to era 2, and recover from each other without the purges of era 1. Hence the mark of a stray.
- **That a peer with a majority shows that no era is needed.** An intake with a full disk still counted as part of one, and 6 of 300 aimed seeds refused purges for as long as it was full. A majority now counts only if it has synced the waiting intake's claim.
- **That a peer in touch is still there.** It counts for a second after it is cut off. In `chaos` seed 801 an era was drawn in that second, and cost a refetch when everyone met again. A majority must now answer after the wait.

## What is impossible

**Two machines with one index.** A bare majority cannot go on with a replacement that has never recovered, unless its address is configured. [claims-and-homes.md](claims-and-homes.md) has the proof, and the rule for one that has.
What remains assumed is that the old machine is off before its successor's address is configured, and that it is off if a disk that noted the move is lost.

**Old copies on most disks, with everyone present.** That looks exactly like a power cut to all, which must cost no cache. So a recovery from everyone still assumes a minority of bad disks.

**A lost change to the table.** Edges hold no token hashes, so they cannot give a revocation back, but they can show that it existed. While one does, the intakes wait: a stopped cache is better than a revoked token that works.
It takes an old or empty disk on every running intake that had the change. With no witness they go on, and number later versions far above any lost ones.

## Checking

| Check | Result |
|---|---|
| The model | Its searches went with the eras. Each of the four rules breaks an invariant when it is removed. |
| The scripted network | Two of three, three of five and four of seven serve within 23 s, also with every running disk wiped. Each edge empties its cache once. |
| Real processes | Of three intakes, one is dead and one wiped. The edge refetches and purges work again. The test takes 24 s. |
| 800 simulated runs of 100 to 150 s, aimed at crashes, bad disks and splits | Nothing stale was served. One run with no era in it refetched two pages needlessly, as it does at ade1563. |

The lab's schedule now counts a bare majority as recovered after 30 s, so `accepts` is judged from then and `not-hiding` from 60 s. It excuses one refetch, and only where the faults allow an era.
Its first version took any break in the wait for a fresh start, though the intakes do not notice one of 100 ms, and so called three true eras over-purges.
