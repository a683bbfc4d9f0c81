# Two machines for one index

An index can have two machines: a replacement and the one that it replaced, or a second process that was started by mistake. That raised two questions.

## May a second process oust a live intake?

A shift of 3 ms in the reports had shown that one could [claim an epoch before it heard that its index was held](wake-ups.md#step-2-the-intakes-syncs).

Nothing acknowledged can be lost that way. The model lets any process claim at any moment, and its invariants hold. But every claim ousts the holder, whose requests in flight get 503.
Three scripts did it:

| The second process | Why it claimed |
|---|---|
| Loses most of the reports to it | It took 250 ms without one to mean that the index was free. |
| Starts on a copy of the holder's disk | A start claimed the next epoch before it had heard anyone. It needs no loss. |
| Is a replaced machine that gave way, and is restarted | The same: its disk has noted its successor's epoch. |

| Option | Verdict |
|---|---|
| Wait longer | It only needs more loss, and mends neither of the other two. |
| Claim at once only at the configured address | The replaced machine has that address. |
| Peers refuse a claim while they hear the holder | Fences would no longer merge in any order, which the proof rests on. |
| **Claim only when enough peers to make a majority say that the index is free, and none that it is held** (a440824) | Chosen. It is Raft's pre-vote, and lies outside the rules for safety. |

Each report names the address of the receiver's live holder. A process at that address knows the holder for its own predecessor, so a restart waits only for one round trip.
A wiped intake is faster than before, since it no longer sits out its predecessor's second. One constant and three rules went: the wait on a report, the prompt answer to strangers, and the longer wait of an ousted process.

A holder that only a bare majority hears can still be ousted by a process that hears only the rest. That looks the same as a dead holder and a bare majority, which must go on.

## May a replacement help to found an era?

It could not, until its address was in the others' configs. Each intake kept one bit for each index: claimed from elsewhere.

**That was unsafe with five intakes.** The drawer of an era checked only what it and each backer knew of each other. Say that D is down while A is replaced, with X, Y and Z as witnesses.
The network splits, and old A comes back beside D and X. X knows of the move, but D never asks X about A. So those three found an era while the new A, Y and Z go on acknowledging, and both sides' edges serve.
I found it on paper, and a script reproduced it. The searches that have a replacement have three intakes, where the drawer is always a witness. Sampling of five had not met it, and `replace` in chaos never brings the old machine back.

| Option | Verdict |
|---|---|
| Pass the bits on | Safe, but a replacement still never counts. |
| A replicated address for each index, with a counter | Hearers count apart, so counters prove no order. With epochs for counters it takes three numbers for each index, and a forgotten era upsets them. |
| **Each intake notes where it last heard each index recovered, and a starting one adopts every doubt** (a440824) | Chosen. |

That address is the index's *home*. A claim from elsewhere puts it in doubt, until some process is heard recovered. A starting intake also doubts each home on which any peer differs from it, unless it has itself heard that index recovered.
An index in doubt founds nothing.

A successor recovers from a majority of the other intakes, each of which has synced its doubt first. Any majority that has the old machine in it includes one of those, and the drawer adopts that one's doubt.

**Wrong guess.** I first meant to drop the adopted doubts on recovery. But the one witness can itself be replaced, by a machine that never hears the first successor. So they stay, and are synced before the epoch opens.
Both runs are written out in the model.

## What still waits for an operator

Neither case can be made both safe and live.

**A replacement that has never recovered**, at an address that is not configured, or beside a majority that has forgotten it. Take A, B and C, and a new machine for A that reaches only C.
Either old A and B are dead, or they run on behind a split. The new A and C get the same messages in both worlds, so they do the same in both. If they go on, then in the second world two majorities acknowledge
purges that the other's edges never hear of, and all those edges are confirmed. Only someone who knows that old A is off can tell the worlds apart. Putting the new address in the configs before the new machine starts says so.

**An edge with a newer table.** Take two worlds, in which the lost change revoked the first or the second of a publisher's two tokens. Edges hold no token hashes, so the running intakes and every edge hold the same in both, apart from random numbers.
Service in the first world means taking the second token, which in the second world is revoked. A token that the lost change added is on no running disk at all. So no rule restores service and keeps `revocation`.

| Way out | Why not |
|---|---|
| Give edges the hashes | 4,000 machines would hold what seven do, for a case that takes a bad disk on every running intake that saved the change. |
| Take the edge's table, and suspend the tokens of each publisher that may have changed | It would restore caching and the other publishers, and is the best next step. Those publishers still need an operator. A snapshot does not say whose tokens changed, so there it would suspend everyone. Not built. |
