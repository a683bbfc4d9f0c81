# One estimate of a link

It replaces the rules for a full link in [one code for the push](one-code-for-the-push.md#a-full-link-looks-like-loss).

**Problem.** With 1,400 servers at all 330 sites of [`large`](the-large-world.md), 11 of the 13 sites that missed had thin links. Physics excuses most of them during the burst, but they were 40 to 90 ms late for seconds after it.
A link was judged by trains, by the delay of answers and by loss, and catch-up judged it again. Nothing added up what the push, pulls and catch-up took together.

All figures are simulated, one run each. Two tools found the causes: the report's list of when each site was late, and the bytes by kind that `--watch` now shows for a city's link.

## The design

`overlay/link.rs` has the one capacity. It is handed out in this order:

| | Gets | Where |
|---|---|---|
| Gossip and leases | A tenth, and more where there is an intake | `overlay/mod.rs` |
| First ways and their sums | Max-min fair shares by stream, so a burst in one leaves the others their sums. A stream that does not fit is not pushed at all | `push/room.rs` |
| Second ways | What is then left of two thirds | The same |
| Pulls | What the push leaves, with 8 ms of the link on order at most | `push/pull.rs` |
| Catch-up | The same, with the oldest chunks first | `transport/downloads.rs` |

The bulk transport keeps its controller under that limit. It must also find bottlenecks that are no site's own link, such as a region's cable or a machine that many servers share.

| For a stream that does not fit | Verdict |
|---|---|
| Send it all, and let the queue drop | That was the old way. The light streams and the leases lose as much as the burst does |
| Send the share that fits | Not built. A chunk with holes is fetched whole, so all of it would be wasted |
| Keep a backlog for each child at its parent | Not built. It is a second catch-up |
| **Leave it to catch-up** | No queue overflows, and the link works on the backlog from the burst's first second |

## The causes, in the order found

| What was seen | Cause | Change |
|---|---|---|
| A link of 79 Mbit/s counted as ample in the burst | One train that was cut short, or read in a bunch, outweighed the rest. A lost one was asked for again after 5 s | A few cars are only a lower bound, an outlier is dropped, and requests are repeated |
| The heavy stream stopped only after 0.5 s | It waited for a queue to prove the capacity, and then for a round trip to a far parent | A train whose gaps are even is proof enough, since jitter cannot make one. Parents then stop it by arithmetic |
| No pull for 12 s | Repairs that came before the link was known were charged at the lowest rate | The debt is bounded |
| On 16 Mbit/s, up to 12 were fragments and probes | Each new source of a pull probed its path with up to five full datagrams | A path on fragments is probed once in 16 large messages |
| Sites of 36 and 41 Mbit/s lost their lease | Chunks came newest first, then by stream, and both feeders fetched the same ones | Each stream's oldest six, from two sources. Offers of leases are kept spread over the backlog |
| The feeder that takes no burst lacked frames of light streams | Pulls inside the city waited for the budget of the link | Only pulls from other cities do |
| A link that shrank to 6 Mbit/s was seconds late | Each feeder still sent the burst to one child, both pulled the same offered frames, and the oldest came last | Only an intake overdraws its link, feeders take turns, and late frames go oldest first. The city's p99.9 went from 4.8 s to 0.92 with the first and last, and to 0.64 with all three |

**Wrong guesses.**

- That what gets through a full link can lower a known capacity. While a stream is left out, the push is a third of the traffic, and a link of 30 Mbit/s stayed at 17.
- That catch-up should always keep to the limit. On 0.8 Mbit/s it then broke its 30 s. The limit now ends 15 s after the last lease.
- That a late answer is a reason for a train. Every peer of a full city then asks for some. This site's own queue delays two answers in a row.
- That pulls need no backoff once they have a budget. Every thin case got worse, in one run each beside another change.
- That trains alone would do behind a queue of a second. A city's catch-up took 26.4 to 29.8 s. With the old rule back, that such a child claims no room, it takes 25.7 to 26.4.

## Results

`larkspur sim large --servers 1400 --cities 330 --settle 0 --seed N --json | benchmarks/large/misses.py`, which is the whole 20 s. Each cell has 6d33f38f and then 2e4381ed.
The second also has [the faster failover](a-stream-that-runs-dry.md), and other changes to routes and spacings. Seeds 61 and 62 were fresh. Seed 2 was chosen because it cuts the Atlantic cables in the burst.

| | Seed 61 | Seed 62 | Seed 2 |
|---|---|---|---|
| Servers that miss `fast` | 28, **0** | 16, **6** | 370, **39** |
| Servers that lose their lease | 27, 12 | 22, 10 | 32, 14 |
| Violations of `not-hiding`, where 59 are allowed | 595, 64 | 480, 116 | 603, 141 |
| Datagrams dropped by full queues, in thousands | 235, 9 | 105, 24 | 342, 35 |
| The intakes' busiest thread, % | 85, 69 | 86, 70 | 98, 93 |

**The full size** has run whole once, at dae3179a, which lacks the last three rows of the causes above: `larkspur sim large --seed 51 --settle 0`. It took 4.3 hours of CPU and 26 GiB in a test build.
Every safety check that it judged passed. **5 of 20,000 servers missed `fast`**, and p95 was 128.0 ms on a floor of 118.5. 21 servers lost their lease, so `not-hiding` failed, and the intakes' busiest thread took 83%.
Four of the five had thin links. The other was one of Washington's 790, in the burst. It was not traced, but some server then sent 969 Mbit/s.

On 250 servers and the fresh seed 71, `cable-cut` has no miss. In `thin-cities` Frankfurt's 11 miss, in the second after its link shrinks.

## What is left

- **Under about 30 Mbit/s the backlog outlasts a lease.** The burst leaves 115 Mbit, and 26 Mbit/s has about 10 to spare.
- **A site with room for one way, whose loss comes in spells,** pulls a tenth of the burst. It misses if its parent is far. Two ways with no sums need about 85 Mbit/s.
- **A cut in the burst** still costs thin sites a second, and left Oceania on routes 25 ms over its floor while it lasted. Neither was traced. Montevideo's backlog took 2 s, since pulls bring 96 KiB in a round trip.
- **A new or idle path sends fragments for a round trip,** which is half as much again, and no budget knows of it.
- **All of Europe shrinking to 16 Mbit/s** in a run of 3 s misses in three seeds of five.
- **An intake on 2 Mbit/s.** Its reports alone take 1.3 to 2.5.
- A link that shrinks to twice the purges still misses in one seed of three, with a p99.9 of 1.3 s.

## Changes behind choked links are still slow

`proposers_behind_choked_links_…` was red, then green at 2e4381ed and 0f45feae, and red again at 29644f18, with 1,190 ms against its limit of 1,000. Nothing in between was aimed at it, and other seeds had missed all along.
So it had been passing by chance. It is now an expected failure over twenty seeds, with the same limit. The cause is not traced.
The expected failure for rival changes stopped failing in its five seeds at the same commit. It fails in the sixth, and now has sixty.
