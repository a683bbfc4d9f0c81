# Routes by tolls

It replaces the plans of [fan-out.md](fan-out.md), the states of [link-health.md](link-health.md), and [the direct push](direct-push.md).
[A later entry](winning-back-the-tail.md) changed its tolls, weights and spares, and the direct push came back for lone frames.

**Problem.** Each intake planned its tree from every site's round trips. The plan knew no capacities, lagged a cable cut by seconds, and had every feeder talk to every intake each second.
The "thin" state rested on late frames and gaps, which a busy host has too.

All figures are simulated, one run each, on the measured world with 250 servers at 10% loss unless it says otherwise. Times are in ms.

## The design

A feeder takes the parent with the least `delay + toll / weight`. The toll is 4 ms, or 60 on a thin link, times the eighth power of the share of the parent's places that are taken. The weight is the feeder's own, by its distance, plus its children's.
That is a congestion game: with fixed weights and true news, each move lowers one sum. The earlier auction had no such sum, and never settled. Nobody is refused, so a fault uses the same rule as a better offer.

A parent is taken only on an answer of the last 300 ms. That one rule replaces suspects, roll calls and stand-ins.
Places follow the link's capacity, which a train of up to 20 small datagrams measures. A feeder keeps 64 peers besides its parents, children, neighbours and the intakes.

| Option | Verdict |
|---|---|
| The planner, with capacities and reports gathered up the tree | Not built. Its work grows with the sites, and faults need the local rules as well |
| A planned core, and small sites that attach themselves | Not built. It is two mechanisms |
| Capacity from queues alone | Not built. It is known only after the link has filled |
| Trains on the bulk thread, with the kernel's stamps | Not built. They would measure links over 200 Mbit/s, which now all count as ample. So catch-up keeps its own estimate |

## Making it settle

Changes of route in 4 s of `lossy`. The last five rows have 220 servers and 500 purges a second.

| Step | Changes | p95 |
|---|---|---|
| Weights that ran in circles, and so were all at their limit | 606 | 119.0 |
| True weights | 18,174 | 121.3 |
| Weights smoothed; half of the toll counts for staying; 3 ms to move a second parent | 206 | 119.2 |
| The same, with four fifths of the toll | 37 | 119.7 |
| That, with all of the handicap too, and weights that fall over 30 s | 21 | 119.3 |
| Half of the toll, a chance of 0.3 to move, and a gentler toll | 36 | 118.8 |
| Half of the toll, and no spare parents | 60 | 119.0 |

The three changes of the third row were not measured apart. Half of the toll was kept, with a chance of 0.4.

Weights first fell over 10 s. But a feeder with no route yet counts as the farthest, so after a boot all were heavy, took the far cities' places and had spares. It showed when doubling the least weight for a spare changed nothing.
In 2 s of `stalls` on 300 servers:

| Step | p95 / p99.9 / last server | Bytes for each purge and city |
|---|---|---|
| A toll of 30 ms, and weights that fall over 10 s | 119.5 / 142.6 / 147.9 | 280 |
| A feeder with a spare may share its fellow's cities | 119.1 / 142.8 / 146.6 | 281 |
| Only the children's weight is smoothed, over 2 s | 119.3 / 141.5 / 144.3 | 266 |
| A toll of 4 ms | 119.2 / 139.8 / 142.9 | 258 |
| **Over 0.7 s** | 119.1 / 139.8 / 142.0 | 247 |
| A toll of 0.5 ms, over 1 s | 118.7 / 140.2 / 147.3 | 251 |

**Wrong guesses.**

- The first build seemed calm and fast. But two sites that were each other's second parents added each other's weights, so no toll mattered, and the intake had 28 children.
- The potential does not settle anything by itself. Weights move with children, and news is a round trip old.
- Two ways seemed enough. In `stalls` they gave a p99.9 of 158 and 255 bytes for each purge and city. With a spare for heavy feeders it was 144 and 427, both before the damping.
- A path that had grown counted as a standing queue for ever, and beside a lossy fellow that shed a sound feeder's way. An ample train now resets the shortest round trips.
- A full queue lets no train through, just when it is needed. A train that is cut short behind a standing queue now counts as a link that carries only the purges.

## Results

"Before" is 40ee19dc. "After" also has the new code of the push and the shorter leases. The middle column is the first build alone, with its faulty weights and no spares.

| | Before | First build | After |
|---|---|---|---|
| `cable-cut`: servers that miss; p95 | 48; 138.6 | 0; 128.2 | 0; 126.3, in 10 s and seed 6 |
| `thin-cities`: servers that miss | 42 | 3 | 11, and none in seed 9 |
| `lossy`: acknowledgement, p50 / p95 | 110.5 / 170.9 | 100.0 / 167.4 | 93.3 / 152.0, on 600 servers |
| `lossy`, 600 servers: p95 / p99.9 / last server | 119.1 / 139.8 / 141.8, at 7ca5a55e | | 119.2 / 140.2 / 146.4 |
| `burst`: the busiest sender, Mbit/s | 55 | 116 | 96, in seed 3 |

An intake now takes streams from its own city's feeders, with no wait on the way, and sends its votes up the route too where that is faster. In `lossy` its busiest thread went from 26% to 40%.

## What is left

- The last server is 5 ms later, and the intake sends three quarters more in a burst. Neither was traced.
- `large` on 100 servers still misses: 30 in seed 2, mostly in Europe, in the second in which the burst begins. It was not traced.
- In `thin-cities` the tail is in the second after the links shrink. Finding a link thin and moving its children by trains alone took 1.6 s in a script.
- Heavy jitter spreads a train, and so passes for a thin link.
- Each feeder still asks each intake about every 20 s, so that joiners find their head. In a flood, every head that has a queue still tells every intake.

## A flood where no link is ample

There a feeder doubles its places. With 150 Mbit/s everywhere, p95 in three seeds went from 306, 858 and 324 ms to 254, 377 and 241. The median hardly changed, so `a_fleet_with_thin_links_…` still passes only narrowly.
