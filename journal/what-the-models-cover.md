# What the models cover

These are the bounds, the counts of states and the rules that each model was shown to need, as they stood at 50856c7e.
[The models' README](../lab/model/README.md) has today's usage and invariants. Paths are relative to `lab/model`.

## Invariants

- An acknowledged frame is on a disk that is in use, and on one member of every majority that could work together.
- No position is used for two frames.
- No epoch's opening frame covers an acknowledged frame.
- A confirmation covers all that was acknowledged before it was asked.

Each search must also reach a state where a frame is acknowledged and every restart has been recovered from.

They rest on one assumption: **during any one recovery, fewer than half of the seats have a bad disk.** A disk is bad from when
it is wiped, rolled back or corrupted until its intake has recovered. A replaced machine's disk is bad once it claims the seat
again. Counting bad disks at each instant is not enough, as `tests/rules.rs` shows.

## What is exhaustive

Every order of events within these bounds. In all of them reports may be lost, and frames arrive anywhere in any order.
Unless a row says otherwise there is one frame of purges, syncs are instant, no report is delayed, and epochs go up to 3.
*Any disk* is proven, kept, wiped, rolled back or corrupted.

| Intakes | Restarts | Also | States | Run |
|---|---|---|---|---|
| 3 | 1, any disk | Everyone confirms | 270,626 | always |
| 3 | 1, any disk | Slow syncs | 132,875 | always |
| 3 | 1, any disk | One delayed and repeated report, seat 0 confirms | 1,081,735 | always |
| 3 | 1 replacement | The old machine runs on and claims again | 1,990,219 | always |
| 3 | 2, any disk | | 1,379,542 | always |
| 3 | 3, disks kept | | 1,054,566 | always |
| 3 | none | From the first boot, slow syncs | 320,745 | always |
| 5 | 1, a voter wiped | Epochs up to 2 | 1,344,933 | always |
| 5 | 1, the owner wiped | Epochs up to 2 | 2,079,977 | `--ignored` |
| 3 | 1, any disk | Slow syncs and one delayed report | 4,994,134 | `--ignored` |
| 3 | 1, any disk | During the first boot | 1,498,551 | `--ignored` |
| 3 | 1 replacement | Seat 1 confirms | 7,013,262 | `--ignored` |
| 3 | 2, any disk | Two frames | 9,964,208 | `--ignored` |
| 3 | 3, any disk | Epochs up to 4 | 23,777,034 | `--ignored` |

## What is sampled

Runs of 1,000 steps on 3 and on 5 intakes, with everything together: 6 frames, 6 restarts of any kind, 4 delayed reports,
slow syncs, backups from any moment, and everyone confirming. There are 3,000 runs of each, or 100,000 with `--ignored`.
Confirmation, replacement and two faults at once on 5 intakes are covered only in this way, and sampling is shallow:
with crash vectors removed, only 14 of 100,000 runs find the bug. Nothing here runs 7 intakes.

## Bare majorities

`tests/bare_majorities.rs` lets a recovering intake stop waiting at any moment. A sweep stands in for the frames that were sealed before it, and the invariants count it in their place.
A rollback is never noticed, and any number of disks may be bad, so an acknowledged frame need be on none. A skip is of one epoch, as if every clock had gone back. Two things stay assumed: a minority of bad disks in a recovery from everyone,
and that no disk that has noted a replacement is wiped or rolled back.

One restart on any disk and one skip, among three intakes, is searched in full. With `--ignored`, so are a replaced machine and a second restart. With every fault together and up to eight skips there are 3,000 runs each on three and five intakes,
or 100,000 and 30,000 with `--ignored`. Between 1 and 2 runs in a hundred end with a sweep standing in for an acknowledged frame.

What happens to the table has [a model of its own](#power-cuts-and-restores).

## What is left out

Time and liveness. Leases, receipts and the table have their own models, below. Damage to a majority of disks. Streams other than seat 0's, retention, `--trust-disks`, and torn commits:
a sync is whole or absent. The code around the quorum that builds reports and opening frames is restated in the model, and is not
run in lockstep. The simulator tests these on the whole protocol.

## Each rule is needed

`tests/rules.rs` removes one rule at a time. The run that then breaks an invariant must be safe with the rule back.

| Without | What breaks | Found by |
|---|---|---|
| Crash vectors, or passing them on | A majority of 5 lacks an acknowledged frame | search |
| The recovery quorum | An opening skips an acknowledged frame | search |
| Fencing | The same, through a replaced machine | search |
| Copying before an answer counts | The same | search |
| Peers syncing a claim before it counts | The same | a written-out run |
| Recording votes only while peers count on the disk | An opening skips an acknowledged frame | search |
| A peer's later claim voiding the proof | A majority lacks an acknowledged frame, after a snapshot with its record | a written-out run |
| The sweep | An opening skips an acknowledged frame | search |
| Voting only once the sweep is on a majority | A majority has neither the frame nor the sweep | a written-out run |
| A branch for each skip | A position is used twice, and nothing shows it | a written-out run |
| The branch in each tag; the sweep after a fork | A confirmation lacks an acknowledged frame | written-out runs |
| Leaving an index whose home is in doubt out of a bare majority | Two majorities run side by side | a written-out run |
| Keeping doubts after recovery | The same, among five | a written-out run |
| Voting only after the sync | An acknowledged frame is lost | search |
| Spoiling an epoch that two processes claim | A position is used twice | search |
| Nonces, or ignoring recovering intakes | A confirmation misses a frame | search |

## Leases and receipts

`src/leases/` follows one purge through one or three intakes and up to three edges. A small copy of the rules is searched. In random and
replayed runs the protocol's own files from `crates/lease` run beside it, and must agree on every lease, report and receipt.

- No edge serves the old copy once the staleness bound has passed since a majority saved the purge.
- No edge serves the old copy once any receipt has said done.

Couriers appear as the worst that they can do: any message may be lost, a delayed one may come many times, and a delayed ask may reach any intake.
An ask may be short, and an agent may crash and leave its cache serving. An edge whose own clock has stopped is excused. A tick is a third of a lease, and events within one share a clock reading. In each run one clock may stop, or leap ahead
by a whole lease. A lone intake reads the edges' clocks in the asks that are not delayed.

Each search starts from a running network and tries every order of events. It must also reach a receipt that says done.
A wait takes 4 ticks. A message is a report, or an ask with its answer. `--ignored` allows one more.

| Nodes | Also | Ticks | Messages | States |
|---|---|---|---|---|
| An intake and an edge | | 4 | any | 39,283 |
| | A second edge | 4 | any | 43,178,017 |
| | A delayed message | 4 | 5 | 292,730 |
| | A delayed message, and either leaves or restarts | 4 | 4 | 8,628,340 |
| | The intake's clock stops; it leaps; the edge's leaps | 4 | any | 116,486; 569,283; 228,012 |
| Two of three intakes, and an edge | | 4 | 4 | 704,221 |
| | The edge may turn to the other intake | 4; 1 | 3; 6 | 442,026; 87,906 |
| | The edge asks both intakes | 1 | 6 | 39,855 |
| | The same, with a delayed message; with an intake or the edge leaving or restarting | 1 | 4 | 85,224; 455,065 |
| | The other intake leaves or restarts | 4 | 3 | 1,667,768 |
| | The other intake's clock leaps; the granting one's stops | 4 | 4 | 3,481,885; 5,604,614 |
| Three intakes in a line, and an edge | Slow syncs, and an intake that is first heard late | 0 | any | 76,690 |
| | That intake may abstain | 1 | 6 | 761,289 |
| | A delayed message | 1 | 4 | 295,137 |
| | An intake leaves or restarts | 1 | 5 | 1,649,585 |
| Three intakes all in touch, and an edge | An intake leaves or restarts | 0 | 7 | 572,724 |

Random runs have 400 steps, three edges, every link, 4 restarts, 4 delayed messages and slow syncs. There are 3,000 with one intake and 3,000 with three,
or 100,000 of each with `--ignored`.

Left out: a second purge; clock rates, and so the margin for slewing; publishers' own bounds; and the quorum, whose recovery is instant here. A MAC is taken to be unforgeable.
Nodes do their periodic work after every event. How they call the rules is restated in `world.rs`.

`tests/leases.rs` removes one rule at a time. The protocol's own code must survive the run that then breaks an invariant.

| Without | What breaks |
|---|---|
| Dating a lease by an ask; by one that came before the confirmation began; holding its demand before it counts; the grant's MAC | Bounded staleness |
| Ignoring an ask that came at the very reading at which the confirmation began | Bounded staleness, when the intake's clock stops |
| Proof that the last process serves no more, before the next ends its wait | A receipt |
| Counting leaseholders' progress; the ask's MAC; waiting a whole lease; demanding of a newcomer what was already reported | A receipt |
| Telling a restarted edge from the old process, at the intake and in its own nonces | A receipt |
| To stop waiting for an edge: a strictly later date; and that of a lease which it has adopted | A receipt |
| An intake's keeping its goodbye back while it has leaseholders | A receipt |
| The witness | A receipt, when an intake's clock leaps |
| Resting no lease on the answer to an abstention | A receipt |
| Intakes answering for each other; comparing whom they answer for; a majority to settle; settling only what is synced; the wait after a restart | A receipt |
| Starting the timer at the save | A receipt, in a written-out run |

## Origin leases

`src/origins.rs` follows one origin lease and one change of origin, while intakes restart on their own, empty or old disks and the voters change. The edge must not ask the former origin once the change is done.
It runs `crates/wire/src/origins/knowledge.rs`, and restates the other rules. The scripted network and the simulator run the code.

| Faults | States | Rules without which it breaks |
|---|---|---|
| Two restarts among three intakes, one on an empty disk | 136,601 | A majority notes, on disk, and a majority releases. A version is released only once it is done. A grant is adopted by a confirmed edge. A restart voids an answer. |
| The same, one on an old disk | 159,615 | An unproven file alone is not trusted, and files count only if every voter is read. |
| The same, both on empty disks | 204,540 | Most of those have files. |
| An only intake moves twice; a voter is added or removed beside a restart | 158,171; 563,706 and 113,918 | Leases are copied again under new voters. Only what was known under the last ones counts. The wait for unknown leases begins with a confirmation. |
| A voter is added or removed beside a restart on an old disk | 3,724,515 and 305,394 | An unproven file stops counting when a voter leaves. |

A further search begins after a restore, with a lease that no intake knows. It breaks if earlier releases count, or if the wait is shorter than that lease.

`src/departures.rs` follows leases that end early. It breaks if a goodbye needs no proof, comes before the cache's lease is replaced, or is followed by a lease. It also breaks if a holder stays given up after
it renews, if a word on unlisted servers covers a listed one, or if a restore holds only the publishers that its table shows as rerouted.

`src/retirements.rs` follows a retired server that is heard again, while intakes restart and pass the word on late. It restates the rule for origin leases and for unguarded caches' holds,
and breaks if silence ends either, or if a word counts without covering the last known ask.

Left out: clocks, what a backup records, a wrong word on intakes' files, and two processes in one index.

## Serving stale

`graces.rs` searches one soft or hard purge and one edge, with two changes among three values of `serve_stale_s`, a host that moves, and reboots (13,947,654 states).
No old copy is served after `done`, and without any one of its eight rules, one is. It restates those rules, so only the tests of the gate, the scripted network and the caches run the real ones.
A search with one change lets a sweep stand in for the purge, and breaks unless that ends the grace, or if a swept or unconfirmed copy sends its `ETag`. It leaves out a publisher's own bound and clock faults.

## Observing

`src/observing.rs` follows one page and its purge while a server switches both ways, loses its lease and reboots: 1,226 states. After `done`, an old page is served only while observing,
and only if every receipt counted that. It breaks without any one of its six rules, which are restated. It has one intake and one host, and leaves out soft purges and tiers.

## Shields

`src/shields.rs` follows a child and its shield through every history of five frames in which an intake seals, restarts or goes back to any earlier frame: 302,589 states.
A shield that meets a demand by position must have the child's frames, or an opening that was sealed after them. It breaks unless both leases name the same branch, and unless the child's has reached the epoch.

## Signed frames

`src/signatures.rs` gives one edge four true frames and their forgeries, pushed or in chunks of two, in any order and with any signature that a thief could have. Up to six frames wait at once: 46,950 states.
No forgery is applied, and without any one of its eight rules, one is. The rules are restated, and the scripted network runs the code. It takes hashes and signatures to be unbreakable.

## Repeats

`src/repeats.rs` follows one request of `again_after_s` among three intakes, while its taker's clock races. The repeat must be neither early nor lost, and no receipt may cover it before edges have it.
That is 565,640 states with one restart, and `--ignored` allows three. It breaks without a second clock, if two streams' time is added up, if the memo of a repeat is written before that is saved,
or if a request is forgotten before its repeat is done. The rules are restated. The scripted network runs the code under random faults.

`src/repeats/logs.rs` has logs that drop the request or cannot read it, and a fork with a request in the same place on each branch. A request is lost if it is not copied forward, or is dropped before that.
A log that gives one up owes a sweep. The request is lost if that debt ends at a restart, or before the sweep is saved.
A receipt is false if a start trusts what its log has dropped or cannot read, if an intake trusts another branch's positions, or if a memo does not name its request's branch.

`src/repeats/sweeps.rs` has a sweep over the request, whose holders return with it, or on empty or old disks.
The second purge is lost if the last sweep is waived without every voter's word, or if a restart forgets that a log was lost.

## Changes of voters

`src/rosters.rs` follows one purge, and one confirmation that never learns of it, while the voters change. It asks only whether the right majorities meet, since the other models show what follows from that.
A report may arrive at any later time. The purge may be acknowledged under any roster and be done under any, and an intake may learn of any roster at any time, or never.

- No confirmation lacks a purge that was acknowledged before it was asked.
- No lease lacks a purge whose receipt has said done.

Each search must also reach the last roster, with a receipt that says done.

| Voters | Wipes | States | Run |
|---|---|---|---|
| 3 grow to 5 | 0; 1 | 1,682,345; 14,555,266 | always; `--ignored` |
| 5 shrink to 3 | 0; 1 | 512,410; 4,333,547 | always; `--ignored` |
| One of 3 moves | 1; 2 | 1,230,215; 4,223,228 | always; `--ignored` |
| Two of 3 move | 0 | 3,162,814 | `--ignored` |
| An only intake moves twice | 1 | 76,589 | always |
| One of 3 leaves and returns, and another leaves | 2 | 669,562 | always |

| Without | What breaks |
|---|---|
| Changing one voter at a time; counting only voters; counting only reports with the same voters; syncing the voters first | A confirmation |
| Catching up before the next roster is chosen; a majority doing so | A confirmation |
| Leaving out an empty disk | A confirmation, and so a bare majority loses a change to the table |
| Waiting for the older leases | A receipt |

Of the protocol's own code only `Voters` runs here. Left out: Paxos across a change, which is taken to choose one roster at a time; epochs; and the time that news of a wipe takes to void votes. The scripted network and `chaos` run those.
A newcomer may vote here before it has caught up, and nothing breaks. That rule only keeps the network available.

`src/rival_rosters.rs` runs the real order of rosters on two sides of a fork. No voters yield to any that do not descend from them, and one word of an operator ends a contest.

## Power cuts and restores

`src/networks.rs` follows three intakes, their table and one edge. A majority acts in one step, so the search is over which one that is, what its disks hold and what it has heard from the edge.
Of the product's own code it runs the numbering of versions. The other rules are restated, and not run in lockstep.

- No change is made without an earlier one, unless an operator has accepted its loss. No intake that was given up undoes a later change.
- No intake takes a purge once it has been shown a change that it has lost.
- No confirmed edge has another table under the same version.
- From every state, all intakes together can make a change, and a sound majority can confirm the edge.
- An intake that has been shown a lost version makes no version without reporting the loss, and no loss is reported unless there was one.

| Faults | Versions | States | Rules without which it breaks |
|---|---|---|---|
| Four of a snapshot or a wipe, crashes and reboots | 2 | 374,262 | Only verified intakes vote on the table. A record proves a disk verified only if it was. A later table stops an intake. |
| A snapshot, and an operator's word | 4 | 503,856 | Versions leap. An intake or an edge that returns with a dropped change has it reported. |
| Three of a restore, reboots and an operator's word | 3 | 610,490 | A network's identity. A skip is never the first version of a leap. |

Left out: time; the messages of a birth; an old network that runs on; and a claim from another network whose number the new table has passed, which shows nothing.

## Servers' copies

`tests/adoption.rs` runs the product's own planning through any six edits, revocations, approvals, losses and copies that a thief shows: 117,820 states.
No copy undoes a revocation or an edit, and the lost table wins if it is shown in time. It breaks without descent, rank, or taking every copy's revocations. Seals and timing are left out.

## Bad disks in any number

`src/disks.rs` follows one purge and one revocation through any four faults among three intakes (1,545,473 states). A fault is a crash, a reboot, an empty disk, a damaged table, a folder that is put back or moved back,
a booted snapshot, an intake that is given up, or a new start on the first file. The rules are restated, apart from the numbering of versions.

- No intake takes the revoked token before an operator has been asked, and none is asked unless most disks were spoilt or given up.
- No lease lacks both the purge and something that stands in for it.

| Without | What breaks |
|---|---|
| A verified majority for tokens | The token works, beside one booted snapshot |
| Presuming a loss when most disks are outdated; counting those that are given up; storing that; showing it to peers; waiting for its report | The token works |
| Giving up the frames that those disks may have held | The purge is lost |
| Keeping a record of votes that has shown a disk to be old | The token works, once a copy is put back twice |
| One record for an intake, whatever its folder | The purge is lost |
| The mark beside the first file | The token works |

`tests/reboots/` searches two ways to take tokens again after reboots, which [the product does not have](purges-after-reboots.md).

A booted snapshot is never noticed here, so a run that has one spoils no other disk. Left out: an operator's word, and edges.

## The table of publishers

`src/publishers/` checks agreement on the table, and what rests on it. Every run applies the protocol's own `crates/table/src/rules.rs`. Searches
count votes with a sketch of the quorum. Sampled and replayed runs use the protocol's own quorum, receipts, lease for tokens and peer clocks.

- No two changes are committed as one version.
- An acknowledged change is committed on a disk that is in use.
- A confirmation demands every change that was acknowledged before it was asked.
- No intake takes tokens without a version that is done. This needs time, so it is only sampled.
- No edge serves the old copy once a receipt under its publisher's own bound has said done.

In these searches of 3 intakes, reports may be lost, and any proposal or chosen change may arrive anywhere at any later time.
Unless a row says otherwise there is one version, syncs are instant and no report lingers.

| Proposers | Bids | Also | States | Run |
|---|---|---|---|---|
| 2 | 3 | | 354,775 | always |
| 2 | 2 | Two versions | 671,516 | always |
| 2 | 2 | Slow syncs | 333,116 | always |
| 1 | 2 | It is wiped | 13,648 | always |
| 1 | 2 | It crashes, with slow syncs | 55,228 | always |
| 1 | 2 | It is replaced, and runs on | 283,769 | always |
| 1 | 1 | Any intake is wiped, and one confirms | 366,561 | always |
| 1 | 1 | A report lingers, and one intake confirms | 96,246 | always |
| 2 | 2 | A report lingers | 2,673,834 | `--ignored` |
| 2 | 2 | A proposer is wiped | 1,896,580 | `--ignored` |
| 2 | 2 | The third intake is wiped | 6,553,465 | `--ignored` |

Sampled runs take 1,500 steps, with every intake proposing, 8 versions, 6 restarts on any disk, 4 lingering reports, slow syncs, slow hosts
and time. There are 1,000 on 3 intakes and 500 on 5, or 20,000 of each with `--ignored`. Rollbacks, 5 intakes and two bad disks at once are
covered only in this way, and some faults show in fewer than 1 run in 500.

`terms.rs` searches one purge, one edge and 13.6 s, with the protocol's own `done_under`. The host may begin as another publisher's. It covers
2 changes among bounds of 2, 6 and 10 s (436,331 states), and 3 changes between 2 and 10 s (429,351 states).

`tests/publishers.rs` removes one rule at a time. Each run that it finds breaks the real quorum too, and is safe there with the rule back.
The last two rows come from `tests/terms.rs`.

| Without | What breaks | Found by |
|---|---|---|
| A new leader fetching what its backers hold, or finishing it | Two changes are one version | search |
| A majority of promises, or keeping a promise | The same | search |
| The epoch in a ballot, or copying before voting | The same, after a restart | search |
| Voting only after the sync | An acknowledged change is on no disk | search |
| A majority of commits before the acknowledgement, or demanding the answers' versions | A confirmation misses a change | search |
| Waiting for the demanded version, counting askers, or the wait after a restart | A revoked token works | sampling |
| The terms being done, the table being confirmed after the save, or the purge's version being done | A receipt is false | search |
| The least bound until a later ask is answered, even if the bound changed back | The same | search |

Left out: content and its transfer, snapshots, the numbers that are skipped after all intakes are restored, clock faults and liveness.
The order in which `crates/table/src/voter.rs` calls the rules and the gate's choice of bound are restated here, so only the scripted
network and the simulator test the real ones.
