# What one edge can know of an origin

**The problem.** [A pace for each kind](origin-kinds.md) was safe for healthy sites, and left seven expected failures. Four are mended here, two become stated limits, and the one of 4,000 quiet edges stays.
Figures are from the crate's simulated edges unless said: the origin serves 500 a second, and demand is 3,000.

## The other publisher's errors were the lab's

With `larkspur outage cut-off --origin queue`, another publisher had 300 errors. That command plays both readers and origin, so each waiting read takes two of its files.
Counted during a run, it stood at its limit of 20,000. The same build with `--servers 1` filled that edge's share for the first publisher, and the other had no error and a p99 of 35 ms.
The edge's pools already let no publisher hold more than it leaves free. So they are unchanged, and the command now keeps files for the other publisher.

## A queue without bound

A queue that will be worked off and one that will not begin alike. Six times the capacity for 5 s is all served within a timeout of 30 s, so an edge that never throttles an origin that succeeds
cannot act before second 6. It now acts when a new request would time out, at about second 8. The forecast is the smaller of two: requests in flight over the rate of replies, and the latest latency over
the speed at which replies move through the requests. It remains a forecast: an origin that adds capacity in second 9 would have served those refused in second 8.

| Edges | Offered to capacity in seconds 0 to 10 | 10 to 20 | From 80 on | Recovery |
|---|---|---|---|---|
| 5 | 4.5 to 4.7 | 0.01 | 1.00 | Under 1 s |
| 100 | 6.0 | 6.0 | 1.00 | Under 1 s |

The limit is a fixed number in flight, 1.5 s of what the origin served while swamped. One that follows the rate was not built, since it would shrink without end on an origin that is just slow.
The first try dropped the limit after one round at another rate, and sent freely after a pause. Five edges then swung between 0.35 and 5.4, since each saw a pause while the others' queue was served.
A queue in one section is not seen, since other replies overtake it.

## Long overloads, and outages

| Change | Before | After |
|---|---|---|
| A test that shows a gain goes on counting, and is not begun anew | Over 1.5 in minutes 2 to 5 on four seeds of five | On two of 15 |
| The usual share decides only when pacing begins, and no longer its goal | Those two | None of 25. At worst 1.35 |
| The first success after many seconds with none ends pacing | Five edges recover in 4 s | 1 s |
| Twenty refusals in a row, of any kinds, leave only probes and unlike requests | 4,000 edges send a dead origin 3,000 a second | 455 from second 40, and they recover in 9 s, not at once |

The last row is near its bound: 4,000 edges that send under 520 a second each wait 7.7 s or more. Two mistakes were made on the way.
With a fixed run of 20, an origin that fails nine requests in ten lost 32 to 58% of the rest, so the run must now be four times the last.
And applied to busy edges, it took a limit for each second for an outage, and lost up to 27% of useful replies.

## Thousands of quiet edges and an overloaded origin

Each of 4,000 edges has 30 replies by second 40, of which five are successes. Its own load changes nothing that it can see. So those replies are distributed as from an origin that fails five in six
whatever its load. To reach 1.5, it must by then refuse three readers in four at both. It then gets one reply in 5.3 s, so a test of 24 replies takes over two minutes.
Nor do 30 replies over eight sections, under four each, show which sections are dead. This is a price and not a proof that 1.5 cannot be had. These attempts measure it.

| Design | Offered to served, seconds 40 to 120 | Sound misses lost, %: half of all fail | 30 crawlers | Four dead sections, and a tenth of the rest fail |
|---|---|---|---|---|
| **Kept** | 5.8 | 0.3 | 0 | 0 |
| Gaps up to 10 s, from what was served before pacing | 5.1 | 11 | 1.5 | 0 |
| The same, with doubt for 128 replies, and a longer streak for a dead trait where few succeed | 2.1 | 7 | 3.4 | 18 |
| Gaps up to 16 s, that doubt, an earlier start, and six successes of others before a trait is dead | 1.8 | 59 | 39 | 10 |

Losses are means of 20 seeds on one edge with 0.75 misses a second, over 1,800, 120 and 300 s. Each attempt also failed a test of healthy sites. The last is the commit "Try long gaps for quiet edges".
The kept design gives 1.37 on 100 edges, 1.7 to 2.0 on 200 and 5.7 on 400. There the cause is its floor of two requests a second of each kind, and those edges have ten times the evidence, so a better design may exist.
A shield gathers the evidence in one place, and is the remedy.

## Two more limits

**Failures that no trait explains.** An origin that drops half of its requests at random, and one offered twice its capacity, give the same replies until the load falls. To lose no sound request at the first is never to spare the second.
The least price is a test long enough to tell a share of 0.5 from 1, about seven replies for an error of 1%. Ours takes 24 after a gradual descent, and costs 0.3 to 1.7% of sound misses over half an hour, by the edge's rate.
In 5 runs of 200 it errs, as it did before, and pacing lasts up to two minutes. Also demanding a share of 0.55 made that 1, but 200 edges then offered over 5 times, so it was not kept.
The rule for outages adds to that where most requests fail. At two misses a second, the mean loss went from 0.4 to 1.0% if three in four fail, and from 0.5 to 3.5% (at worst 20%) if nine in ten do.

**A few pages of a silent origin.** Four pages that will be answered after 6 s and four that never will are the same for 6 s. Telling their readers at any time before `origin_timeout_ms` refuses a slow origin that succeeds.
The first throttle did so at four pages, and [refused slow images](bugs/healthy-origins-were-throttled.md). A probe for another page would hang too behind one busy worker.

## On real processes

These are single runs of `larkspur outage cut-off --pages 5000`, with a development build on a very busy machine. The other publisher had no error in any. The 21 scenes of healthy sites again lost no sound miss.

| Options | Offered to served | What readers saw |
|---|---|---|
| None | 1.26 | Recovery in 4 s |
| `--origin queue --seconds 40 --servers 1 --capacity 300 --reads 1800` | 0.86 | Good replies took 12 s at first, and 1.5 s by second 19 |
| `--origin queue --seconds 60 --capacity 150 --reads 900` | 0.86 | Slower edges act later. The origin had about 50 s of work by then, part of it for readers who timed out, and nearly all got errors until second 58 |
| `--origin queue --seconds 40` | 1.19 | 16 s throughout. With 20,000 files the command's own limit comes first, so this row says nothing of the throttle |

A queue that the publisher's share holds to under a quarter of the timeout stays that long. The crate's source grew from 558 lines to 731.

## The queue's limit is not stable among a few edges

The test of a queueing origin draws new seeds, and failed in a later run of the suite. In two minutes of overload, five edges offered 1.5 to 1.75 times what was served in 10 of 128 seeds, against a median of 0.92. They took up to 14 s to recover.
One edge and a hundred never did, in 128 seeds each. The case of five is now an expected failure.

The cause is not traced. An edge drops its limit when its rate of replies halves, and another edge's flood halves that rate. So they may take turns.

One attempt went by that guess, and dropped the limit only once the rate had stayed halved for a whole timeout. One of about 25 seeds still failed, and worse, at 2.2 times what was served. It was not kept.
