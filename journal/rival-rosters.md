# Rival rosters

**Problem.** Snapshots of removed intakes can be started and told to give up the rest. If they then changed who votes, their
roster displaced the real one, because rosters were ordered by the version that chose their voters, and a give-up makes versions leap.
If their list was only longer, both networks went on for good, since no node can forget a stream. Each side acknowledged purges that
the other's servers never got. [The earlier fix](bugs/snapshots-outranked-the-present-intakes.md) had left both cases.

No node can tell which side is the true one. The survivors of a rightful give-up do just what the snapshots do.

## The options

Only the last was built. The others fell by argument.

| Option | Verdict |
|---|---|
| Record a branch at each give-up, as PostgreSQL does with timelines | Unbounded in changes, but snapshots of every former voter go on with no give-up |
| A hash chain of all rosters | Snapshots that have only listed a newcomer yield by themselves today. They would then need an operator |
| Let the loser be wiped by hand, with no new command | Its servers remember its roster, so each would need a visit |
| **Name the last 16 sets of voters in each roster** | Chosen. It takes at most 72 bytes, and the largest roster still fits a datagram |

## The rule

A node takes other voters only if they descend from its own. Two rosters of which neither yields are *rivals*, and any node that
meets a rival tells both sides' intakes.

- If one side's voters descend from the other's, but its list is shorter, it pads the list with removed members. No operator is needed.
- Otherwise both sides stop: no purges, tokens or leases, since each may lack what the other confirmed. `intakes give-up` on one side
  opens an epoch with a sweep, and then chooses a roster that names the rival's voters as ancestors. The rivals take it, find
  themselves removed, and hand over their purges as any removed intake does.

**Cost.** A contest stops hits everywhere until an operator acts, where the higher version used to win at once. One server that
remembers a rival is enough, since its intakes may be alive. In the scripted test the servers of both sides emptied their caches.
An ask carries two more bytes once the roster has changed.

**Limits.** To a server, voters that are 16 generations behind count as ancestors, so that it can return from any absence. Intakes
[contest such a roster](bugs/snapshots-outran-the-present-intakes.md) instead. Rosters that earlier releases chose have no names, and keep their former order.

## What went wrong on the way

- **A CRC as the name gave both sides the same one.** The bytes of a roster end with the previous name, which is the CRC of
  nearly the same bytes, and a message followed by its own CRC has a constant CRC. The model found this in six steps. The name is now part of a SHA-256.
- **The operator's word was spent before it was needed.** The sweep makes the intake recover again, and on the snapshots' side that was
  among a bare majority, which left the table frozen. The sweep now comes first.
- **The chosen side took a token that its rivals had revoked,** for up to 0.7 s, until a server's claim made it report a loss. A model tester
  saw that in five of six runs on real processes. The operator's word now presumes the loss itself.

## Checks

`lab/model/src/rival_rosters.rs` runs the product's own order on every history of six steps on two sides (82,229), and fails with the former order.
`crates/protocol/tests/scripted/rosters/rivals.rs` has the three outcomes.
