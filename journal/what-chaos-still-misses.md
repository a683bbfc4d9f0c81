# What chaos still misses

**Problem.** About 6% of chaos seeds miss `fast`, against a goal of 1%. **This work did not lower that share measurably.** It mended two faults of design, and sorts the rest.

A scratch copy of the meter kept each slow purge with its floor under the faults, and when any server first had it. I read that listing for every failing seed, and replayed seven.
So a row says what stood beside a miss, and is a cause only where the text says so. All runs are simulated, with `--settle 3`, and the labels are model-labelled.

| Beside the miss | Seeds 1000..2200 at 791b6b0 | Fresh seeds 3000..4100, with the first mend | Does an ordinary fleet meet it? |
|---|---|---|---|
| A city's link capped at 1 to 7 Mbit/s | 23 | 27 | No |
| An added delay of 0.15 s to several seconds, and a purge over 1 s | 16 | 7 | Seldom |
| A floor within a few percent of its limit, mostly with jitter | 12 | 12 | No time is left for batching or repair |
| An intake held the request, for a majority or behind a freeze's backlog | 10 | 13 | After a heal |
| A split has just ended, or the edge started in it | 4 | 6 | Yes |
| A path between cities is cut, and another is left | 2 | 4 | Yes |
| Most of a city's servers die at once | 4 | 0 | Seldom |
| An MTU has just shrunk | 1 | 2 | Seldom |
| Not sorted | 0 | 2 | |
| All | 72, or 6.0% | 73, or 6.6% | |

The second build also had other changes, among them chaos that removes and adds intakes. Of its 73 seeds, 61 miss at 791b6b0 too, and 61 still do with the second mend. No whole sweep has run since.

## The direct push stopped when it was needed

Many of the long delays missed about 3 s after they began. By then round trips had caught up with the delay, its jitter made the links look impaired, and the direct push spared impaired links at both ends.
It now spares only thin cities. These counts are of the first 72 seeds, so they flatter every change, since any change moves a marginal seed.

| Variant | Still miss | Kept |
|---|---|---|
| No change to the direct push | 65 | |
| It spares only links that are both late and lossy | 58 | No: it needs one more verdict |
| It spares nobody | 58 | Yes, but for thin cities, where it is a tenth of the link |
| The second row, sent to each feeder in turn | 55 | No: in a split the second feeder keeps changing, and two seeds got much worse |

## Dead parents were tried one by one

A peer counts as alive for 3 s after it was heard. So a city that was cut from a region chose that region's feeders in turn, at 300 to 500 ms each. Now the loss of a parent makes all peers suspects.
Each is asked at once, and comes last until it answers. That needs no new threshold.

| | Before | After |
|---|---|---|
| Frankfurt cut from North America and Sydney from Asia, 120 servers: the worst p95 in two seeds, ms | 385, 374 | 163, 160 |
| `peak-failure` on 400 servers, three runs: p99.9, ms | 148, 161, 155 | 145, 154, 147 |
| The same: datagrams a second; the busiest sender in Mbit/s | 1,529 to 1,691; 102 to 148 | 1,642 to 1,801; 130 to 195 |

Of the four seeds, two pass. The others still pay the half second that it takes to lose the first parent. A shorter wait would take stalls for deaths.

## Links of a few megabits

At 300 purges a second, which are 19 kbit/s, a city with an intake receives 4.7 Mbit/s: 2.0 of pushes, 1.3 of reports, 0.5 of the direct push, 0.5 of gossip and 0.4 of leases.
I expected batching to help, and had every impaired node send and take its frames 12 ms apart, with one repeat and no direct push. Of 26 such seeds 23 missed without that, and 25 with it.
Doing so only for links that were also lossy left 23. Neither was kept. Reports, gossip and leases alone fill 2 Mbit/s, so these seeds need a quieter protocol, and no shedding will do.

## Left

- An intake pushes only once it hears a majority. Pushing sooner would spread more refused purges, and was not tried.
- An edge that starts while its city is cut off cannot find its head until the heal. If it can reach only other cities, and has no seeds, it never joins, and the check counts that.
- The misses of `accepts`, `in-force`, `not-hiding` and `receipt-time` were not studied. In the second sweep they had 3, 1, 3 and 1 seeds.

## After signatures

About 290 fresh seeds from 9100000 ran before the sweep was stopped for lack of processor time. No safety check failed. `fast` missed in 36, `receipt-time` in two, and `accepts` and `in-force` in one each. Those four were not traced.

The 36 ran again with `--settle 1 --trace`, after the mends for [jitter](bugs/jitter-passed-for-a-thin-link.md) and [tolls](bugs/a-toll-kept-a-city-on-a-late-route.md). The labels are model-labelled, from the faults and one server's slowest frames.
No fresh sweep followed, and any change moves a marginal seed, so this does not show that the share has fallen.

| Beside the miss | Seeds, less 9100000 | What it would take |
|---|---|---|
| It now passes | 21, 81, 154, 160, 175, 195, 214 | Only 81 was traced to a mend |
| A link of 1 to 6 Mbit/s | 27, 61, 118, 135, 185, 241 | A quieter protocol, as above |
| A split, heavy loss, a long delay or a pause has just ended | 191, 203, 224, 225, 243, 277 | Not traced. One lead: a server with no lease drops frames that it cannot date, until the next vouch |
| Intakes have just woken or regained a majority | 18, 89, 123, 138, 190 | Pushing what may then be refused |
| An added delay of over 0.1 s | 1, 146, 170, 176, 287 | Most need a pull, or have a floor near 1 s |
| A delay of 27 or 57 ms has just begun everywhere | 173, 174 | Routes that adapt within a round trip |
| Loss in spells, at a city's only server | 0, 238 | More ways, since a pull from afar is too late |
| Most servers die at once | 3 | A faster failover |
| Not read | 107, 124 | |

Three seeds of an earlier sweep are now explained.

| Seed | Check | Cause |
|---|---|---|
| 8300366 | `catch-up` | [A debt outlasted a mistaken rate](bugs/a-debt-outlasted-a-mistaken-rate.md). Fixed, though it still misses `fast` and `accepts` |
| 8301153 | `refuses` | [A one-way cut turned round](bugs/an-unheard-intake-held-requests.md). Fixed |
| 8303757 | `kept` | A sweep reached servers whose clocks stood still. No fetch can then be dated after the sweep, so every read is revalidated until the clock moves. No fix was tried. `a_sweep_on_a_stopped_clock_…` shows it |

In `thin-city`, seed 0, the link is found thin within 0.2 s, but parents overfill it for 0.6 s more. The city's own pushes and gossip overfill the way out meanwhile, which probably loses the asks that would tell them.
Repairs and their fragments then take about half of the link. No fix was tried.

## 500 seeds from 9400000

`fast` missed in 51, and one of those [swept needlessly](bugs/a-slow-disk-passed-for-a-stuck-one.md). No other check failed.
The commonest events before a miss were the end of a split (9), the end of a pause (8), a cap on a link (8) and a new delay (4).

Seven were read. Three had links of 1 or 2 Mbit/s, one a long delay, and one a server that had been slowed until 4 s before. In one most servers had just died, and one followed a long split.
Those are model-labelled, and are not proven causes. No fix was tried.
