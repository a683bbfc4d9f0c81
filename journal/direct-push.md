# Routes that need no round trip

Partly replaced by [Two ways to every server](two-ways.md): the budget in Mbit/s, the rules for chokes and dead parents, and the third parent.

**Problem.** 65 of the chaos seeds 700000..701000 missed `fast` at 50bd974. I recorded for each slow purge its floor under the faults and when its frame was sealed, and traced about a dozen seeds frame by frame.
Three faults had one cause. When every hop suddenly takes 600 ms more, a route of two hops takes over a second. When a transit city dies, its children wait for it to be declared lost. When a split heals, nobody is subscribed.
Each time the receiver must notice, ask and wait for the answer, and the promise is shorter than that. All figures are simulated.

## Options

| Option | Verdict |
|---|---|
| A head that sees a late stream subscribes at the intake | Not built. Under a delay of 600 ms its ask and the first frame take 1.2 s, so it cannot work. |
| An intake sends to everyone when its own answers stop | Not built. It would cover the delay, but an intake cannot see a far transit city die. |
| **An intake always sends a small stream to every site too, in batches** (de30752) | 49 of the 65 still missed. |
| **Answers later than any queue are no sign of a choke** (de30752) | 43. |
| A loss counts only if the lost ask is older than half the lateness | 43, the same seeds. Not kept. |
| Choked cities get the direct push too | 42. Not kept, as they have no room for it. |

**Why batches.** A batch waits 1 ms for each site, so an intake's cost is about the same in any fleet. In chaos's worlds, of up to 30 sites, that is quick enough for the 150 ms.
With 90 cities it saves only the promise of 1 s. A burst is far over the budget, and gets nothing from it.

| The measured world, seed 0, at de30752 | Without | With |
|---|---|---|
| `lossy`, 1,000 servers: p95 / p99.9 / worst server's p99.9, ms | 120.2 / 140.6 / 176 | 120.3 / 140.6 / 149 |
| The same: datagrams a second for each server; the busiest sender, Mbit/s | 443; 18 | 452; 27 |
| `burst`, 600 servers: p95; the busiest sender | 115.7; 54.1 | 115.8; 53.1 |
| `sparse`, 600 servers: p95 / p99.9 | 117.5 / 149.8 | 117.4 / 147.0 |

So it costs each head about 95 datagrams a second, or 2 for each of 4,000 servers. Waiting twice as long saved only a ninth of that, as the datagrams are full.

**False chokes.** I expected the direct push to mend every long delay, and half remained. Nodes had taken the delay for a full queue, since the answers were equally late and some were out of order, and had shed their redundancy.
The answers of an intake that wakes from a freeze look the same. Now an answer over 250 ms late is left out, with all that were asked for before it came. The price is that a link with a deeper queue is not seen to choke once that is full.
A step of under 250 ms that comes with loss is still taken for a choke (700793), for about 3 s.

## A dead parent in a burst

In `peak-failure` cities replaced a dead parent after 0.53 to 0.95 s, which is ten asks and a round trip. A parent whose pushes have stopped is now passed over after three. It lingers, so a mistake costs a brief second stream.

| 300 servers for 6 s, seeds 0 to 5 | Ten asks | Three |
|---|---|---|
| p99.9, ms | 182, 187, 322, 160, 196, 325 | 181, 190, 257, 148, 178, 222 |
| Servers that miss, in all | 32 | 4 |
| `lossy`: p95 / p99.9 / datagrams a second | 119.0 / 139.9 / 483 | 119.0 / 139.9 / 480 |

## Rules that were tried without

| Rule | Without it | Kept |
|---|---|---|
| A second parent avoids the first one's transit; a new head subscribes to its neighbours at once | 7 of 150 chaos seeds miss, as with them. `peak-failure`'s mean p99.9 is 233 against 229 | No |
| A third parent when traffic is sparse | `sparse` has 1 ms more at p95, and 4 at p99.9 | Yes |
| Neighbours are asked in every round after a change | `peak-failure`'s p99.9 is 8 to 15 ms more in each of three seeds | Yes |
| All of these, the sticky parent, and choosing at once when a parent is lost | 9 of the 150 miss, and a quarter more purges are slow | The last two were kept, and not tried alone |

## It is not a parent's push

At first a receiver could not tell the two apart. So each direct batch put off the tail-loss probe of a dead parent, and a lull between batches made an intake suspect once an ask was lost.
The receiver's subscriptions cannot tell them apart either, since an intake is often a parent too. The direct push now has a value of `next_ms` to itself, which costs no byte.

## Its return

It was deleted with the planner, and [`sparse` then missed](bugs/far-servers-lost-their-margin.md). It is back as one rule for every node, in `crates/push/src/direct.rs`: under 100 small frames a second, each also goes whole to a few who have not subscribed.
An intake sends its own to every head, a feeder all to its nearest cities, and every edge to one peer. They travel as repairs, so the wire has nothing new.
Unlike the first, it is off for a stream at the usual load, where it cost 25 bytes a purge. So a busy stream still pays a sudden delay on each hop until its routes adapt.
