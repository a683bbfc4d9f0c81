# Changes made at once, and receipts under a short bound

**Problem.** A change to the publishers must be in force within a second. Each version takes two round trips to a majority, and each change
is checked against the version before it. So three or four changes within half a second were enough to miss: `in-force` failed in 28 of the
`chaos` seeds 500000..501000. [Better rules for duels](publishers-as-replicated-state.md) had not moved that, since the queue was the cause.

## Options

These were weighed by counting round trips. Only the last was built.

| Option | Five at once take | Against |
|---|---|---|
| Take turns, as before | 11 round trips | |
| Plan each change on the chosen one, before that is saved | 7 | Too slow still, and hosts would see versions that are not in force |
| Merge planned changes that touch different publishers | 3, or 11 for one publisher | A busy publisher is the likely case |
| One standing proposer, to which the others hand their edits | 3 | It needs an election, answers and retries, and a hand-over when it dies. Large changes and files still need the present path |
| Offer each edit to all, and let whoever wins the turn carry them | 3 | The rules for duels stay |

An offer is only a hint. Its intake proposes the edit as before, and on losing looks for the request's number in the table, as it already did for
retries. So a lost offer costs a turn and nothing else. `rules.rs` is untouched, and to the protocol the result is one change like any other.

## What could go wrong

- **A refused command is made later by another intake.** Its own intake refuses it on some version after the one that it was offered on. So an offer is
  carried only on that next version at the latest, and only if it would succeed there alone. Planning is deterministic, so both intakes agree.
- **It is made twice.** A version lists every request that it made, and the carrier checks that list.
- **A revocation is lost in the merge.** My first thought was to plan all the operations as one list. But a list that revokes a token and then adds it
  revokes nothing. Each offer is planned on the table that the earlier ones lead to, which refuses the second.
- **The push waits.** The carrier plans on the protocol's thread, at the last moment, so that it has every offer that came during its bid. Finding a token by its ID reads
  all tokens, so the offer names the hashes. At 120,000 publishers, carrying 4 revocations took 0.7 ms and 16 took 2.6 ms.

The carried numbers follow the old fields of a change, and in a snapshot each is a step that touched nobody. So stored tables open as they are.

## Results

All are from `larkspur sim chaos --rate 100`.

| Seeds | `in-force` missed before | After |
|---|---|---|
| 30 that had missed it in earlier sweeps | 25 | 5 |
| 500260..500760 | Not run; 28 of the 1,000 around them | 1 of 500 |
| 810000..810400, on a later build | Not run | 1 of 400 |

Four of the five were read, and each is a network of only two intakes, far apart. In 500190 they are 228 ms apart, and two changes took four round trips.
My reading is that the last leader proposes before the other's offer can reach it. The other's bid then stops that proposal, and it must finish it before its own.
The one in 500 is not a queue: the change was acknowledged in 0.28 s, and one edge got it 2 ms late. The one in 400 is two changes at once among four intakes, and was 41 ms late.

## Receipts under a short bound

`receipt-time` had two causes.

**A clock slewed slow.** The wait allowed for a waiter whose clock is a tenth fast, which is what safety needs. On one that is a tenth slow, the wait for a bound
of 5 s took 5.09 s. The lease under a publisher's own bound is now 73% of it less 170 ms. That is the same at 2 s, and 3.48 s in place of 3.75 s at 5 s.
Seeds 500412, 600469 and 600539 pass with it. The default bound keeps its lease, since a shorter one would ride out fewer outages.

**A majority of intakes restarts before a change of terms is done.** This is not mended (500284, 500293, 600600, 600711). They have forgotten who holds leases, and no clock
is trusted across a restart, so they wait out a whole lease from their start. Each of those receipts ended about 10 s after it.

I guessed that some intake knew the version to be done, and tried telling that in every report. It helps an intake that was down while the others stayed up,
but it mended none of those four, so it was dropped.

## Two more causes

The outside check then found 3 of 111 changes late. Both of its cases were reproduced in the simulator, with 16 servers on the built-in world.

| Case | Cause | Now | Before | After |
|---|---|---|---|---|
| Ten changes within a second, from six intakes; ten seeds of ten such seconds | An offer that missed two versions lapsed, and its command queued for a turn of its own | Offers are renewed at each version | 104 of 23,000 sightings late, in 8 seeds | None. The slowest of one seed fell from 1,050 ms to 658 |
| A leader is muted in mid-change | The others sat out its turn | A turn ends when its owner has been silent for 150 ms | 1,104 ms at worst | 621 |

The daemon renews offers only while it holds its turn. Renewing at any time would be simpler, but could offer a command just after it was refused.

When those hundred changes all revoked tokens of just three publishers, 7% were still late. I did not find out why.

## A proposer behind a choked link

The outside check found changes at healthy intakes taking 1.4 s while two of seven were behind 1.5 Mbit/s. To a choked intake every peer looks silent, so it outbid them at once, while they sat out its turns.
A scripted test with a plain delay did not show the fault, which needs loss and contention too.

My first mend (c5bb2f7) left no turn to any intake that did not answer directly or had a bad link. Two intakes could then each say so of the other, and they duelled. I had tried it only on the fault that it was for,
and the next outside check had 142 late reads where it had had none. The rule must be one-sided. These are the p95 of the time until a change is in force, in seconds, with four commands a second, in five or six simulated seeds:

| Rule | Thin links in Europe | 40% loss in Europe | Europe cut from North America |
|---|---|---|---|
| Before | 1.1 to 2.6 | 0.6 to 0.9 | 0.6 |
| The first mend | 0.6 to 0.9 | 0.5 to 1.7 | 2.6 to 2.8 |
| Only: an intake that finds a majority silent leaves a turn to all | 0.7 to 1.3 | 0.5 to 1.1 | 0.6 |
| And none is left to an intake whose link is worse | 0.8 to 1.1 | 0.6 to 0.7 | 0.6 |
| **And one whose own link is bad leaves a turn to all** | 0.6 to 0.8 | 0.6 to 0.7 | 0.6 |
