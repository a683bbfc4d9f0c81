# Intakes come back without a wipe

It replaces the eras of [missing-intakes.md](missing-intakes.md), and the guesses from birth times and turnout. The mileages of
[sound-disks.md](sound-disks.md) and the homes of [claims-and-homes.md](claims-and-homes.md) stay.

## The problem

No start trusted its disk, so a starting intake needed a majority of recovered peers, or everyone. With two of seven dead, a graceful restart of two more
gave 21 s without an acknowledgement, and then an era emptied every cache in the world. Eras and the guesses around them also made 29 of 288 bugs,
and with network identities there were two ways to reset.

Three different things were all treated as the worst: a restart of the process, a power cut, and an old copy of the disk. The first can be told from the others. The second and third cannot be told apart.

## The rules

| A starting intake has | It needs | Then |
|---|---|---|
| Any disk | A majority of verified peers, or everyone | It is *verified*, as before |
| A *proven* disk | A majority, with itself, of recovered or proven intakes | It goes on at once, as verified as it was |
| Any disk | A majority of recovered peers, and 3 s | It skips epochs, and votes on purges only |
| A disk that is not known to be old | A majority of such, with itself, and 3 s | The same, and its epoch opens with a *sweep* |

**The proof** is a record of all that the process has told its peers about its disk: fences, prefixes, the table's registers and its mileage. It lies in `/dev/shm`, under the
folder's path and with the boot ID, and is written before a vote leaves the process. A disk that covers it has forgotten nothing, so the intake is one that was paused. It still claims a new epoch,
since frames are pushed before they are saved. The record names contents and not files, so a folder that is put back, a damaged segment and another network's log all fail the same test.

**A sweep** is a reserved soft purge that matches every copy, inside the frame that opens the epoch. It is sealed after any purge that the disk can have forgotten.
It needs nothing new on an edge: the push, catch-up, dating, bookmarks, shields and receipts treat it as any frame. No log is cut, so a cut-off edge still gets every hard purge.
The intake votes only once a majority has synced it.

**Only verified intakes vote on the table,** so it takes no change until the missing ones return, and the highest version then wins. An intake that is not verified, and is shown
a newer version by anyone, takes no purge and renews no lease. `larkspur intakes give-up` verifies those present on the operator's word, and versions then leap past any that the missing ones hold.

**A purge that turns up later still applies.** In a missing intake's own stream it simply arrives. In a present one's it is covered by the opening, so the intake that returns with it sends it again in its own stream.

## Options

| For | Option | Verdict |
|---|---|---|
| The proof | A mark on disk at a clean stop | It covers no crash, and a snapshot keeps it |
| | Serial numbers of the log and the table's file | An older log in the same place can have a higher one, and damage needs a second rule |
| | **What was voted, in memory** | Chosen |
| | `/run/larkspur` | Only root's units have it. The unit's `PrivateTmp` and `ProtectSystem` leave `/dev/shm` alone, and no `RuntimeDirectory` is cleaned at a stop |
| The bare majority | Wait for an operator | Safe, but a power cut stops the world's caching |
| | Eras, made soft | They drop the logs, so an edge that was behind misses hard purges. They stay a second reset, in every message |
| | A new network identity on the same table | The same, and every edge begins again |
| | **A sweep in an ordinary frame** | Chosen. One identity is left, and it changes only when every log is blank |
| Unique positions | A name in every message | That is an era |
| | A fixed skip of epochs | The same snapshot, restored twice, opens the same epoch twice |
| | A random skip | It may land below a forgotten epoch, whose holders take every new frame for held |
| | Epochs from the wall clock | 24 bits give one a minute, and one wrong clock uses them up |
| | **A skip by the time since the disk last voted** | Chosen: two epochs a second for the first day, and fewer after. [The first rule was too small](bugs/skips-did-not-add-up.md) |
| The table | Wait while a change may be missing | It is the power cut again |
| | Go on and take changes, as eras did | A later change buries a lost revocation for good |
| | **Freeze it, and stop when shown a newer one** | Chosen |

## What it costs in assumptions

- Eras needed no clock. A skip needs one, but only if an unnoticed old disk has forgotten epochs that no present peer saw, as after an earlier bare majority. Frames in a forgotten epoch still make its intake give way.
- Between an unnoticed snapshot and the first word from any node that has the later table, a token that was revoked since works. Turnout narrowed that, at the price of a list of all servers and of power cuts that needed an operator.
  No rule can close it: the same messages come after a plain power cut, which must go on. It is no longer for good.
- A snapshot of memory and disk together brings its record along, or its running process. It is a disk that lies. Any peer that has seen a later epoch or a higher mileage exposes it: the peer drops its votes,
  and the intake gives up its epoch and opens the next with a sweep. If every peer in reach has been away since before the snapshot, nothing shows.

## What it gains

Seven intakes in the brief's world at 50 purges a second, seed 0, on one busy machine. The simulator had 32 servers, and `bench` 16.

| Fault | Build | Purges acknowledged | Bodies kept |
|---|---|---|---|
| Two are dead, and two restart for a second. Only the proof acts | 0.4.0, simulated | 1,316 of 2,298 | 0% |
| | Now, simulated; real | All; all | 100%, and every bystander read is a hit |
| All lose power for 2 s, and four return. Only the sweep acts | 0.4.0, simulated | 1,141 of 2,298 | 0% |
| | Now, simulated; real | 2,002 of 2,298; 1,967 of 2,279 | 100% |

The simulated four accept purges 4.4 s after their start. Two of three real intakes on loopback are ready 0.12 to 0.17 s after a crash, and 3.3 s after their records are deleted.
Folders that 0.2.0, 0.3.0 and 0.4.0 wrote in an era went on with a bare majority, took back an intake that had missed the era, and took a change. Those of 0.1.0 need every intake, since they have no table.

## Wrong guesses

- **That the first answers after a skip are the ones that it was made for.** They always make a bare majority first, so each intake that returned swept again. One that skipped for a recovered majority now waits for that.
- **That an operator's word is for an unverified intake.** The command reaches any intake, and one that had never stopped did nothing.
- **That an empty disk which an operator lets count has lost frames.** It gave up the rest of its earlier epochs, which no edge can hold, so every edge emptied its cache. Its sweep already covers them.
- **That the table's store catches up before its intake recovers.** On an operator's word it may not. Each later write then made the disk look old again, and the intake began its recovery anew.
- **That a sweep needs nothing on an edge.** A resumed edge took an opening that covered its bookmark's epoch for a restore, and emptied its cache.
- **That every unverified intake should sweep.** It is the simpler rule, but missing intakes that return one by one would each cost a check of every copy. So only a bare majority, or a disk that is known to be old, sweeps.

## Checking

[The model](what-the-models-cover.md#bare-majorities) breaks without each of the record's two rules, the sweep, its being saved first, the skip, the homes, and the table's three rules. It did not show that only waiting is safe.
It leaves out an edge that takes a later intake's plain opening over a lost frame, and then a lease from before the power cut, without the sweep. That takes two unnoticed old disks, and ends with that lease.

`chaos` ran 350 fresh seeds, and 500 more with one to three bare majorities each. No read was stale. Three of the first 300 aimed seeds failed a safety check, and none of the later 200:

| Seed | What | Cause |
|---|---|---|
| 5500169 | An intake stopped for good | Damage to one record of its checkpoint overwrote the network that its segments named. It is as old as identities, and is mended |
| 5500218 | A needless fetch | On a stopped clock nothing is stored after a sweep. The checker now allows that |
| 5500139 | A needless fetch | The same in 0.4.0. [A third intake's slow clock](bugs/a-third-clock-dated-purges-late.md) |
