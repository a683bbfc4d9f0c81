# Only sound disks found an era

Eras have since been [replaced](coming-back-without-a-wipe.md). The mileages remain.

**Problem.** In `chaos` seed 950621 a revoked token worked again. Of three intakes, Oslo was down while the other two saved the revocation. Washington was then cut off with every edge, and Dakar was wiped.
Oslo and the empty Dakar were a majority, and founded an era after 20 s. [Eras](missing-intakes.md) were built to work whatever the disks hold. That is right for purges, since an empty cache stands in for a lost one. Nothing stands in for a revocation.

Oslo and Dakar see the same whether or not Washington saved a change. So no rule both goes on and is right, and the only question is how many bad disks can be recognised.

| Option | Catches | Verdict |
|---|---|---|
| Leave out an intake that started with an empty folder | A wipe, until its next restart | It needs a mark on disk anyway, and misses old copies |
| Compare a peer's frames of that stream with the disk's | Most old copies | Frames are pushed before they are saved, so a plain crash looks the same |
| Compare the streams' clocks | Nothing | Peers keep their estimate running while an intake is dead |
| Acknowledge a change only on all intakes | Everything | One dead intake would block every revocation |
| Found no era without an operator | Everything | Two plain restarts beside one dead intake would stop the world's caching. Those are far more common than a restored disk |
| **Each intake counts its writes, and its peers note the count** | Empty disks, a lost table file, and any copy from before a peer last heard the intake | Chosen. An empty disk is just a count of zero, so it is one rule |

The count is the epoch and then the writes in it, so a recovery needs no agreement on where to go on from. Only a synced count is reported, so a crash never looks like a restore.
It rides in the checkpoint, which every commit writes anyway.

**Wrong guess.** I meant to let a majority of empty disks start a new network, as before. But if Oslo has never run, then Washington and Dakar are the network, and one wipe makes Oslo and Dakar such a majority. So a new network waits for everyone.

**What remains.** A copy that was made after every other running intake last heard its owner cannot be told from a plain restart. It loses a change only if those intakes also missed the change, the rest stay away for 20 s, and no edge that has it is in reach.

**The price.** With one of three intakes dead and another wiped, the network now waits for the dead one or an operator, where it used to go on after 20 s.

A scripted test has an empty disk, an old copy and a lost table file, each with a second restart. It fails without the rule. The tests of eras now hide a disk's age on purpose, since purges must be safe even then.
