# Roles that follow health, and planned stops

**Problem.** Roles went by the order of joining. In `slow-servers` a slow head or relay made 65 healthy servers miss the promise. A head that was told to stop simply exited, and every receipt waited a lease.

## What to measure

| Signal | Verdict |
|---|---|
| The share of a member's frames that needed repair | Not built. It blames a child for its parent |
| Misses of its asks to the head, against the city's median | Kept. Loss, jitter and a full socket queue all show in it, and it costs no datagram |
| For the head, its misses against those of gossip peers | Not built. Retries sample the head more often, so the onset of loss everywhere would depose it |
| For the head, a witness that is asked at the same moment | Kept. It replaced steady gossip with random peers, which was a third of a member's asks |

A late answer counts as three lost ones, because chance loses many and delays few. A slow server then stands out within half a second. Nobody is promoted except to replace an unfit
node, so a recovery moves nothing.

Four things went wrong.

- **A fixed margin flapped** in a city that was slow as a whole, since late answers make more noise. The margin now grows with the median.
- **In a city of two, the slow one deposed the other every second.** There was no peer to compare with, so the nearest other city is now the witness. A member that hears everyone badly
  also waits longer, as in Lifeguard, and takes no spares, which had tripled its load.
- **With two slow servers of three,** the healthy one took the fault for its own. The far witness now serves every city of up to five.
- **A head at 45% loss stayed.** A witness was asked only after a miss, so the other misses counted as the member's. Once misses are many, it is always asked.

Simulated on the measured world, one run each:

| Scenario | Servers that miss: before, after | p99.9 over the floor, ms |
|---|---|---|
| `slow-servers`, 4,000 servers, seed 2029; 10 s before and 20 s after | 65, 0 | After: 9.9 |
| `slow-servers`, 1,000 servers, 10 s | 39, 2 | 952, 7.5 |
| 400 servers at 10,000 purges a second; 12 lose 45% and 12 have 60 ms of jitter; two seeds | 28 and 9; 10 and 9 | 104 and 36; 88 and 44 |

The last row counts the jittery servers themselves, which `fast` does not excuse. Finding a slow head takes over half a second, which is more than 5% of a 10 s run.

## A slow head is found too late

With seed 2033, 4,000 servers and 10 s, 53 healthy servers miss in `slow-servers`. They are in Pune, whose head is one of the slow ones. Its floor is 105 ms and its p95 is 159.
Vancouver, Columbus and Vienna have long tails too, but lower floors. `--watch pune --every-ms 100` shows this:

| Seconds | In Pune |
|---|---|
| 0.25 | The head's queue is full, and the root suspects it |
| 0.4 to 0.6 | The head still pushes the little that it gets, so the root takes no spares. The city receives half of the stream |
| 0.6 to 0.7 | The root subscribes to other cities, and the city begins to recover |
| 0.9 to 1.0 | The head hands over |

So about 0.6 s of purges are late, and the p95 of a 10 s run allows 0.5 s. While pushes come, only blame brings in spares, and by the code two things delay blame.

- It takes 13 missed asks, and after 10 in a row a member goes back to one ask in 100 ms.
- An answer that comes after the next ask counts as lost, not as late. A full queue holds 50 ms, so a slow head's answers weigh a third of what was meant.

Two shortcuts were tried on that seed, one run each. Neither is kept.

| The root takes spares although pushes come | Servers that miss | Pune: p95, p99.9, ms | Verdict |
|---|---|---|---|
| Only on blame, as today | 53 | 159, 989 | |
| After 160 ms without an answer | 1 | 123, 517 | It breaks the tested rule that 200 ms of lost answers bring in no spares |
| After 220 ms | 35 | 159, 813 | Too little gain to tell from chance |

**Proposed, and not built.** Tell a queue from loss by lateness, not by a shorter wait. `Health` should remember the head's recent asks, as it does a witness's, and count a late answer
to any of them as late. A few of those, while the witness is prompt, should bring in spares at once. Handing over should keep its longer measure, since a head that stalls for a moment answers late too.

## Planned stops

A stopping edge counts as unfit, and a stopping head hands over as a blamed one does. The hard part is the lease, since the old head answers for every lease that it granted.

| Option | Verdict |
|---|---|
| The old head stays until those leases run out | Not built. It needs no new rule, but every stop would take 10 s |
| A member releases its old grantor if it has no leaseholders | Not built. The successor has some at once |
| A release once the leaseholders have met the newest demand | Built first. Under load that demand keeps moving, and the head sat out its 2 s |
| **A release once they have met the first demand from the new grantor** | Kept, and [model-checked](../lab/model/README.md) |

The model at first found no use for the rule about leaseholders. Its lease was three ticks, and each hop ages a confirmation by one, so a member's lease always ran out before its head could move.
With four ticks the run appears.

`rolling-restart` then found two ways to hold receipts for a lease, which no script had.

- A goodbye overtook the leaver's last ask, which enrolled it again. Grantors now remember the last 64 leavers.
- A head handed over to another leaver. The three then held leases from each other, and each waited for the next. A leaver with leaseholders now takes no new lease.

On 32 real processes, with 10% loss and 500 purges a second, a quarter of the edges got SIGTERM three times in 12 s. It is one run each, on a machine that was 94% and 71% busy.

| | Receipts: p95, p99.9 | Worst server's p99.9, ms |
|---|---|---|
| ade1563 | 9,139, 9,805 | 375 |
| b4ac961 | 461, 494 | 155 |

`rolling-restart` on 1,000 simulated servers has a p99.9 of 135 ms in its worst 10 s, as `burst` does on 4,000, and receipts take 845 ms at p99.9. Intakes are not restarted in it.

## Left

- A server that is too slow to keep up holds receipts until its lease ends, as it must.
- Two hand-overs within a second that are not stops can still make the circle of leases, and delay receipts once.
