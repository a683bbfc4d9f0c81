# Fewer rules between cities

**Problem.** Routes, gossip, repair and the MTU layer had 76 named constants, and many rules had been added to pass one test. Even so `thin-city` passed or failed with any small change.

Each rule got a switch in one build of 791b6b0, and was turned off alone or with a few others. That build was not kept. All figures are simulated: 600 servers for 4 s on the measured world, one seed,
and `thin-city` on 160 servers for 5 s. Times are in ms. With one seed, a few tenths at p95 and tens at the worst server's p99.9 are noise.

## Each removal

| Without | With it | Without it | Removed |
|---|---|---|---|
| The alert, which made gossip faster for 2 s after a change | `peak-failure`'s p99.9 in three seeds: 155, 145, 162, and 8 servers miss | 154, 148, 169, and none | Yes |
| The routes' hysteresis, and the planner's second test of a gain | `burst` p95 117.2, `lossy` 118.9 | The same | Yes. The planner now compares trees by the weights that built them |
| Weights that follow a percentile of distance | `burst` p50 54.1, p95 117.2 | 53.2, 117.3 | Yes |
| The toll on a site that is one machine | Busiest sender in `burst` on the built-in world: 64 Mbit/s | 120, and 236 changes of route | No |
| Parity | `flood` on 200 servers: p99.9 195. `burst`, built-in: last server 147.9 | 278, and 151.2. Up to 65% more pulls | No |
| Two of three repeats before a lull, between cities | `sparse`: worst p99.9 202 | 349, for 3% fewer datagrams | No |
| Repair's rule for long gaps, and its early pulls | `peak-failure`: worst p99.9 480 | 752 | No |
| A thin feeder's pause in feeding others | `thin-city` misses in 1 of 4 seeds | 4 of 4 | No, but it lost its timer and lasts while the link is thin |
| Slower repair behind a queue | 1 of 4 | 4 of 4 | No |
| Round trips that ignore a thin link's queue | Worst p99.9 723 in seed 3 | 6,989 | No |
| A thin feeder keeps its parent | No difference | | Removed, and put back: see below |

So five kinds of redundancy remain: the second way, repeats, parity, the direct push and pulls. Parity is the one whose loss costs least.

## Why `thin-city` was marginal

Counting the link's bytes by kind of message, for each 100 ms, showed that the push was shed in time. The link of 6 Mbit/s was then filled by its own recovery.

| What filled it | Mbit/s | Mend |
|---|---|---|
| Asks and answers, as dozens of children turned away and asked again every 40 ms | 9 | Neither end of a thin link is asked closely |
| Fragments, since a new plan moved the city to a parent whose path was unproven | 4 to 6 | A thin feeder keeps its parent, and neither end counts the queue as distance |
| Rounds of probes, whose timeout was shorter than the queue | 2 | The least timeout is 100 ms |

Before the parent was kept and the timeout raised, no server missed in eight seeds on the measured world, but on the built-in one two of five still did. With all of it, none of six did there, and the worst p95 was 133.
On 600 servers, 16 missed before and none after. `thin-hub` on the built-in world went from 138 misses to none, which was not traced.

## The MTU layer

It had 23 constants and has 13. The rules for paths inside a city, for sudden pauses and for silence are gone, and one timeout follows the round trip and doubles.
The figure is the worst server's p95 when every path shrinks under 80,000 purges a second, in three or four seeds.

| Design | p95 |
|---|---|
| Before | 123 |
| One lone probe, and a round after its timeout | 557 to 1,056 |
| The same with more probes, or a proof that ends after 50 to 250 ms of pause | 149 to 1,110 |
| A busy long path skips the lone probe, and is probed every 100 messages | 125 to 134 |
| The same, every 150 | 184 to 411 |
| **The same, every 128, with a least timeout of 100 ms** | 155 to 435 |

So a shrinking path is found later than before. The worst p99.9 is 1.1 to 1.3 s, and was 0.7 to 1.25. That is the price of fewer probes on a full link.
**Wrong guess:** I thought that the rule for pauses made the old design quick. It made no difference, and the rule for long paths made all of it. That is now derived from the round trip.
Designs with no probes, or with the receiver as judge, were only reasoned about. Each needed a small probe in every check, or the sender's name on each datagram.

## The whole

p95 / p99.9, and datagrams a second for each server. "After" also has the push's trains and other changes, so the differences are not this work's alone.

| Scenario | Measured world, before | After | Built-in world, before | After |
|---|---|---|---|---|
| `lossy` | 119.0 / 139.6; 847 | 119.3 / 139.6; 824 | | 122.3 / 145.0; 860 |
| `burst` | 117.3 / 133.4; 1,439 | 118.3 / 133.3; 1,355 | | 125.4 / 144.6; 1,398 |
| `stalls` | 119.5 / 140.0; 836 | 119.8 / 140.0; 809 | 122.1 / 145.4; 872 | 122.6 / 145.1; 846 |
| `peak-failure` | 121.8 / 155.9; 1,435 | 119.5 / 169.6; 1,345, and 1 misses | 125.7 / 146.2; 1,547, and 1 misses | 125.9 / 152.1; 1,402, and 2 miss |
| `thin-hub` | 117.4 / 133.2; 1,437 | 118.4 / 133.3; 1,354 | 134.8 / 179.9; 1,539 | 125.5 / 144.9; 1,400 |
| `thin-city` | 119.3 / 138.2; 1,488 | 118.6 / 135.3; 1,386 | 125.4 / 144.4; 1,527 | 125.3 / 144.5; 1,447 |
| `regional-loss` | 117.3 / 137.8; 1,525 | 118.3 / 138.2; 1,434 | 125.1 / 144.8; 1,608 | 125.5 / 144.8; 1,483 |
| `sparse`, 10 s | | 119.3 / 147.5; 207 | 121.8 / 149.1; 248 | 122.3 / 151.6; 213 |
| `rolling-restart`, 10 s | | 117.4 / 133.2; 1,586 | 125.0 / 144.3; 1,833 | 124.5 / 144.3; 1,673 |

`peak-failure`'s tail was worse, which [asking all peers](what-chaos-still-misses.md) then improved. These parts now have 58 constants.

Gossip is not where the processor goes. In `lossy` it was 175 of the 3,900 datagrams that entered a city each second, probes and fragments 86, leases 600 and the push 2,950.
`sparse`'s median is still 63 ms. By my reading the cause is the spacing inside a city, which 38% of its frames wait for.
