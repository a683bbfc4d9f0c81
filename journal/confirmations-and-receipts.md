# Confirmations are leases, and that gives receipts

**Problem.** An edge must know that it holds every purge, and a publisher wants to know that every edge does. The second is the hard one.
"Done" must be true of servers that the intake has never heard of, at a cost that grows with neither the purge rate nor the fleet.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Gossip confirmations at random, and keep a roster of all edges at the intakes | A dead edge can be dropped from the roster only if it provably cannot serve. That takes a second lease, which must also reach a majority "by any route" |
| Each head polls a majority of intakes for a lease | It needs forwarding with a return path when a city is cut off from some intakes |
| Gossip the minimum of everyone's progress | A minimum over a graph with cycles never rises |
| **The confirmation is the lease.** Whoever passes it on answers for the taker for 10 s | Chosen |

One small structure, the ledger, then serves at three levels: member to head, head to intake (or to another head, which gives any route), and intake to intake.
There is no roster and no waiting period for a new server. It must only hold what its sponsor has already reported.

The price is that confirmations follow sticky partners and not random ones, and that one dead server holds receipts for 10 s. No true receipt can avoid the second.

## Numbers

Simulated, 4,000 servers, 10% loss: receipts take 0.70 to 0.88 s at p95 over a dozen runs. The slowest city's push is 0.14 s of that. The rest is
the members' 100 ms round and its retries, the way back to an intake, and a round among the intakes. Each member sends ten such asks a second, whatever the load.

## What was wrong

- **A cycle after a change of head.** In `sparse`, a spell of loss made a deputy take over from a live head. Each then held the other as a ward, and
  the p95 of receipts was 7.9 s. I had seen the cycle while designing, and guessed that it would be too rare to matter. Now a report leaves out its receiver,
  and a deputy asks other members before it takes over. The p95 became 0.77 s.
- **Passing on a goal that nobody could supply.** An intake that heard its peers but could not fetch from them told its edges to catch up to their positions. After 25 s those edges took
  the last resort for nothing, in 7 of the first 1,000 chaos seeds. An intake now names only what it holds, and only while it is confirmed.
