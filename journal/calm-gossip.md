# Gossip that does not grow with the fleet

Partly replaced by [Fewer rules between cities](fewer-rules-between-cities.md): the alert.

**Problem.** A head asked every other city every 2 s, and each parent and neighbour ten times a second. That was 750 asks and answers a second in 90 cities, and more with each new city.

## The design

While all is well, a head asks one neighbour and one other city in each round. A parent whose pushes arrive is asked once a second, and tells its children when its route changes.
Any change brings back the old rates for 2 s. Routes are taken only from peers heard in the last 3 s, which is enough because the plan knows every link and names the parents worth asking.

| Simulated, 400 servers, at 2f0ff91 | Before | After |
|---|---|---|
| Datagrams a second into a head, `sparse` | 735 | 440 |
| The same, `lossy` | 3,090 | 2,690 |
| A head's protocol CPU in `sparse`, % | 4.3 | 2.7 |
| Push off, 200 servers: p95 over the floor, ms | 411 | 421 |
| Seeds of 300 in `chaos --rate 100` that miss `fast` | 21 | 23 |

I considered only slowing the old rounds. That leaves the cost in proportion to the cities, and lets a dead city look alive for longer.

**What it broke.** A network's only intake checks its clock against heads' answers, so receipts under short bounds came late in five more seeds. That intake keeps the old rates.
The change of timing also uncovered two old faults: logs that gave up frames a tick apart restarted each other's timers, and a reader of the table could switch between two parcels for ever.

## Planning in steps

A plan was built in one go on the intake's protocol thread. It is now built over several ticks. These are the least of seven runs, on random points in a plane, in the dev profile.

| Sites | Whole plan, ms | Longest tick, ms | Ticks |
|---|---|---|---|
| 97 | 0.4 | 0.16 | 3 |
| 337 | 5.8 | 0.32 | 53 |
| 1,024 | 56 | 0.51 | 559 |

A thread of its own would need a new call in every host. Steps keep the protocol free of threads, at the price of a plan that is 11 s old at the largest size.

## 20,000 servers

Each simulated edge kept its own copy of three seconds of frames, 8 MB at 200,000 purges a second. A city's edges now share the bytes (520482d), and `stretch` fits in 17 GB.
Both runs have 330 cities and 2 s of load. The larger had twins and a bound of six from a trial build, so they differ in more than size.

| Servers | p95 / p99.9 over the floor, ms | Servers that miss | kB a second into a leaf / a head | Datagrams a second into a leaf / a head |
|---|---|---|---|---|
| 2,000 | 4.0 / 4.8 | 0 | 2,530 / 5,110 | 3,130 / 7,900 |
| 20,000 | 3.9 / 3.9 | 0 | 2,650 / 5,230 | 3,380 / 9,240 |

A head still answers each of its members, so that part of its cost follows the size of its own city.
