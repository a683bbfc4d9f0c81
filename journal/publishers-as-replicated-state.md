# The publishers as replicated state

**Problem.** `publishers.jsonl` was copied to each machine by hand, and nothing knew who had missed it. An edge without the
newest file still counted towards a receipt that said `done`, and an intake without it still took a revoked token. A purge's
meaning depends on who owns the host, so the table is part of "I hold every purge".

## What orders the changes

This was decided by argument. Only the last row was built.

| Option | For | Against |
|---|---|---|
| Changes as frames in the purge streams | Saving, the push, repair and receipts come free | Seven streams have no common order, so two intakes can give one host to two owners. Frames are pushed before they are saved, expire in an hour, and are skipped by new edges and by the last resort. Token hashes would reach edges |
| A CRDT, merged by gossip | No majority needed, and no duels | "A host has one owner" is not something that merging can keep, so one of two acknowledged changes would lose silently. A confirmation would need a vector in place of a number |
| Raft beside the present protocol | Well known, with libraries | It trusts its disk, and ours may be wiped or rolled back. It would need its own recovery, elections and transport, and would survive other faults than a purge does |
| Paxos on registers that ride in the reports | Epochs, recovery, loss and detours are handled already. One number joins the confirmations | A change needs a majority, and one or two round trips to it |

A report says everything again every 25 ms, and the registers only rise, so there are no prepare, accept or commit messages and
nothing to retransmit. The rules are about 60 lines in `crates/protocol/src/table/rules.rs`.

## What the first design had, and the built one does not

- **The version inside a purge's ID.** It would have changed the IDs' text, and the logs do not hold it. But a version is on a
  majority before any purge is authorised under it, so one of the votes that save the purge shows it. The receipt waits for the
  highest version among those votes.
- **Operations that the protocol validates.** A proposal names the version that it was checked against, and is refused if another
  came first. So the protocol never reads the content.

One wrong guess: that the same highest version would show that no longer bound could matter to a receipt. It does not. The votes are
sent at different times, so an edge can learn the longer bound, and then get a confirmation from an intake that has yet to sync the purge.
So the short timer also waits until the intake's own table is confirmed as of after the save.

## Measurements

These come from the scripted network in `crates/protocol/tests/scripted/table/`, in virtual time, with the counts below in place of
the tests' own. Its links have delay and loss but no limit on bandwidth, and its hosts install a table at once. Each is one seed.

**Push or hints.** Five intakes and 36 edges lie along a line of 125 ms. 200 changes are made at each intake in turn, at 10% loss.
The time runs from the proposal until the last node has the change in force. Pieces were counted for one change without loss.

| Spreading | Median | Worst | Pieces for 41 nodes |
|---|---|---|---|
| Hints in the gossip, then a request (74c8a2c) | 463 ms | 1,167 ms | 40 |
| The same, and a change that fits one datagram goes to all subscribers | 249 ms | 497 ms | 122 |

The push won, since the promise is a second. Most of its extra pieces go to heads and intakes, which have several parents.

**Readers of a large table.** 60 edges of one city start at once and read 16 MiB, at 10% loss.

| Readers for each source | All confirmed after | Copies sent by the busiest edge |
|---|---|---|
| Any number | 2.7 s | 61 |
| Three | 5.6 s | 8.9 |

The first row is quicker only because these links are unlimited: 61 copies take a 1 Gbit/s link over 8 s, and that link is the head's.

**Duels.** Five intakes, 40 to 100 ms apart, each propose without pause for 40 s at 10% loss. When an outbid intake bids again at once, the
first intake made no change at all. When it leaves its rival 400 to 800 ms, they made 13, 40, 32, 48 and 46. So turns are not equal,
but nobody starves.

That wait was wasted whenever the rival had only one change, and the independent check saw saves of up to 3.6 s. I compared ways to end it
when a change is chosen, in the scripted network's virtual time. Seven intakes, 15 to 110 ms apart, got changes at random or three at once
(three runs of 40 s). Each cell is p90 and the worst in seconds, and how many took over 1 s. The last column is the fewest changes that any of
five intakes made when all proposed without pause (four runs of 40 s, two with 10% loss).

| After a change is chosen, an outbid intake | 1 a second (124) | 2.5 a second (305) | Three at once (90) | Fewest |
|---|---|---|---|---|
| Waits on | 0.85, 2.4, 12 | 2.9, 6.1, 85 | 1.5, 1.9, 24 | 10 |
| Bids at once | 0.42, 0.85, 0 | 0.86, 4.5, 21 | 0.79, 0.89, 0 | 0 |
| Bids within 400 ms, at random | 0.62, 1.5, 4 | 1.2, 4.9, 44 | 1.1, 1.3, 9 | 8 |
| Bids at once unless it made a change in the last 1 s | 0.42, 0.98, 0 | 1.1, 4.1, 35 | 0.79, 0.89, 0 | 0 |
| The same with 2 s | 0.52, 1.5, 1 | 1.4, 3.4, 47 | 0.79, 0.89, 0 | 26 |
| The same with 3 s (chosen) | 0.52, 1.5, 1 | 1.6, 4.2, 63 | 0.79, 0.89, 0 | 24 |
| The same with 5 s | 0.61, 1.6, 6 | 2.2, 6.6, 86 | 0.87, 1.3, 5 | 22 |

I first chose 2 s, but then the first of seven intakes made no change in one run. With 3 s the fewest of seven is 15, against 3 when they
wait on. Between them they make 122 to 158 changes in 40 s, against 145 to 181, since the lead moves more often.

**Bidding early** (24991dd) took the place of that 3 s. A loser's host will offer its change again, so the intake bids as soon as the winner is chosen, while that is still being saved. Its round is the winner's plus
the number of times that it has lost, so the longest waiter wins with no timer. Five intakes that propose without pause now make 25, 29, 31, 29 and 25 changes in 40 s. A bid that its host did not use cost the others a whole turn, so it is now withdrawn.

**That did not move `in-force`.** Of 15 `chaos` seeds that had missed it, 7 still did, but fresh seeds miss as often as before: 28 of 1,000. With a trial check that starts each change's second when the one before it is acknowledged,
none of those 28 misses.

So what misses is a queue: several changes within half a second, or the retries after an outage. Each change is checked against the one before it, so each takes two round trips to a majority.
Forwarding to one proposer would take as long, by my count, since a refused change must go back to its own host. Only a proposer that takes the *edits*, and saves several at once, can do better, and [that came next](changes-made-at-once.md).

## Do the tests bite?

Sixteen rules were broken one at a time. The tests caught fifteen. The other was "in force only once a majority has synced it as chosen",
which now has its own test. The random faults never reached a state where a new leader must fetch and finish what its backers hold.
The [model](model-check-table.md) found one, and it is scripted now.
