# Pacers, and a cursor for the backlog

It replaces the division of a link in [one estimate of a link](one-estimate-of-a-link.md).

**Problem.** A stream that did not fit a thin link was left to catch-up. Pulls then got a twelfth of the room, so fresh purges waited for them, and the backlog outlasted the lease.
Room was planned from the streams' rates alone, and nobody counted what was really sent. A site's intake and both feeders each took half of its link for their own.

All figures are simulated, one run each, on a machine too busy to repeat them. *Thin world* has 18 servers, four thin sites, and a burst of 500,000 purges a second for 4 s. *Thin sites* is `lab/sim/tests/simulated/thin-sites`.

## The design

A pacer is a count of how long the link's queue would be. Each precedence may add to it only up to a depth of its own, from 6 ms for the backlog to 36 for repairs. That is strict priority with no queue and no timer at the sender.

| Pacer | Where | Paces |
|---|---|---|
| The site's link outwards | Each feeder and intake, with a share by its children and the streams' present rates | Second ways, sums and answers to pulls |
| A child's link | Each parent, with a share by the streams that it feeds | Second ways, sums, and when a stream is left out |
| Its own link inwards | The child | Pulls and the backlog |

| Where the cursor lives | Verdict |
|---|---|
| At the parent, which pushes the backlog | Not built. The child must be told not to pull the gap, and yet pull what is lost of it. Two parents would each see the whole spare room, and a change of parent loses the place |
| **At the child, as its oldest hole** | No state at the parent and no new message. A lost frame is simply the next to be ordered, so the backlog needs no sums |
| Nowhere: the parent sends the part that fits | Not built. The oldest hole would wait until the burst ends, and members could not tell that from an outage |

**The streams' rates could not be deleted.** A site with two feeders has two senders even with one hub, and far streams keep parents of their own. Only rates that all see divide a link within the first milliseconds of a burst.

## Steps

| Thin world, seed 0 | Sofia's p95 / p99.9, ms | Dubai's p95 | Leases lost |
|---|---|---|---|
| 23fc18e8 | 366 / 3,994 | 536 | 2 |
| Before this work | 133 / under 1,000 | 299 | `not-hiding` failed |
| The cursor and the pacers | 95 / 5,555 | 221 | 1 |
| And the end of a backlog is pulled first, and second ways by stream | No miss | Missed | 1 |
| And stubs, and one feeder pulls for the site | 97 | 177 | 0 |
| And the slow correction, the new sums, and a short backlog before a long one | 100 | 155 | 1 |

| Thin sites, seed 1 | Misses | Leases lost | Brisbane's link: full, drops |
|---|---|---|---|
| The cursor and the pacers, without stubs | 10 | 2 | |
| With stubs, at a pace that halves at 24 ms of queue | 5 | 2 | 88%, 1,163 |
| At 96 ms with a slow correction, pulls from the nearest city, and fewer sums | 1 | 0 | 99%, 150 |

The last row has three changes, which were not run apart.

With the other changes of that day, seed 1 of thin world has no miss, and Dubai is without a lease from 11.6 s. `large` on 600 servers, seed 0, has no miss and no lost lease.
`thin-cities` on 500 servers had no miss with the first version alone. Later it had 7 in seed 0 and 1 in seed 1, slowest just after the links shrink. Which change did that was not traced.

## Wrong guesses

- **That a pace can follow the queue at once.** The queue integrates the pace, and shows a change only after a round trip and two ticks. A pace that halves at 24 ms is stable only under about 38 ms of such delay, so the link both overflowed and stood idle.
- **That several packets missing in a row are a spell.** Jitter reorders a train, so a busy feed reported no scattered loss and got no sums. A spell must also be a silence.
- **That the push shows the queue.** With one stream left out nothing is pushed, and a link that was measured a quarter too high was overdriven. The backlog's own answers now count too.
- **That Dubai's needless catch-ups came from the lease's goals,** which pause and leap. I changed the rule that starts one twice, and it is now whether the prefix moves. Then the lease stood still for 13 s: the burst's cursor took all the room, and seven frames were never pulled. Streams are now read shortest backlog first, which most likely was the cause all along.
- **That max-min shares say which streams fit.** Three equal streams were all left out. They are now taken lightest first.
- **That the cursor can also read an outage.** Four cities behind one link each pulled at its whole rate, until catch-up began. A node with no lease leaves a long gap alone.
- A stream that was left out seemed to have run dry, and its route changed about ten times a second. Each new path sent fragments, up to 740 kB in a second.

| Also tried, on thin sites | Taipei's p95 | Helsinki's | Verdict |
|---|---|---|---|
| As built | 163 | 147 | |
| Depths of 5 to 22 ms | 160 | 137 | Dubai went from 149 to 153 in thin world, so it is no clear gain |
| No wider spacing on a link with one way | 165 | 149 | Kept, for the links under 1 Mbit/s that it was made for |

## What is left

- `overflow.rs` and the trains stay. A pacer knows what it sent and not what the link carries, so something must still find a link that has shrunk. `crates/push` grew by about 400 lines.
- Catch-up is not under the pacer. It gets half of a thin link by a fixed rule.
- While a backlog is being read, a short gap that no pull can fill starts no catch-up until the backlog is short.
- `a_whole_city_on_a_link_that_the_push_half_fills_…` has about 3 s of 30 to spare, and failed in several builds on the way. Catch-up's room still follows the queue at once, and swings between 5 and 38 kB a second.
- 28 Mbit/s with long spells and a hub 77 ms away is at the edge of both promises: the second ways that make it fast take the room that keeps its lease.
