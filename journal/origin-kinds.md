# A pace for each kind of request

[A later entry](origin-limits.md) wins back most of what was given up here.

**The problem.** The [first throttle](origin-capacity.md) had one pace for the whole site, and [rules](bugs/healthy-origins-were-throttled.md) for which failures to keep from it. Each case that they missed was an outage.
Two dead sections cost the others 96% of their misses, crawlers 19 to 81%, and slow images 5%. On a busy machine, an origin that never failed had requests refused. Release 0.4.0 lost none.

**The principle.** Requests of a kind that is served are never refused because another kind fails. A healthy site comes first, then 1.5 times capacity on a few edges, then thousands of edges.

- Each of a request's five traits is sound, in doubt (it failed in the last minute) or dead. Together they are its kind. Each kind has a pace, and none spans kinds.
- Only a failure lengthens a gap. The detector of rising latency is gone.
- Where no trait explains the failures, pacing is a test. It ends if two requests a second have no better share of successes than the full load had.
  An earlier try at this starved for evidence, so the longest gap is now 0.5 s and not 25.

## What was tried

On the crate's simulated edges, with six times the capacity as demand.

| Design | Result |
|---|---|
| A kind is the set of traits whose last three requests failed | Healthy sites lost little. Overload kept making new kinds with no pace, and five edges offered 4.1 times |
| **Traits in doubt share a kind, and only dead ones make their own** | 1.26 times. Crawlers that are sometimes served cost others nothing, against up to 8.5% |
| A trait is dead after 10 s with no success | A dead origin got 470 requests a second. It gets 12 now that others must have been served meanwhile |
| The test ends pacing if requests still fail at the longest gap | One edge gives up and starves the next: 100 edges reached 4.9 times within 90 s. Compared with the share before pacing, 1.36 |
| A test's result lapses when replies come six times as fast | Long overloads stayed under 1.5, but the queue's own burst set it off, and a flaky origin lost 43%. With a smoothed rate it did nothing. Not kept |
| The rate grows by e in 1.2 s, not 1, and falls to 0.75 of what is served, not 0.8 | One edge under a limit for each second: 1.54 at worst became 1.43 |

Sending whatever any one trait's successes allow was weighed and not built: with crawlers and dead sections at once, every trait of a sound request has failures.
Pacing restarts every two minutes, because an origin that always fails a fifth would otherwise hold it wherever an outage had left it. That adds about 3% to the load, in bursts.

## What healthy sites lose

On a real edge, the 21 scenes that found the fault now lose no sound miss. These are simulated shares of sound misses, at 2, 10 and 100 requests a second, over 20 new seeds. All readers have one `User-Agent`.
They were taken just before the latency detector went.

| Beside them | Mean, % | Worst run, % |
|---|---|---|
| Up to four dead sections of eight, dead paths, five crawlers, slow images, or sections that hang | 0 | 0. An earlier run with hanging sections lost 1.9 |
| 30 crawlers, in an edge's first two minutes | 0 to 1.6 | 5.5 |
| A fifth fail at random, for half an hour | 0 to 0.1 | 2.6 |
| A third or half do | 0.3 to 2.2 | 6.5 |
| Three quarters do | 0.4 to 3.7 | 22 |

## What was given up

| | Before | Now |
|---|---|---|
| Offered to served, 1 to 100 simulated edges, seconds 2 to 30 | Under 1.5 | Under 1.5 |
| Five edges with popular pages and returning readers, minutes 2 to 5 | Not measured | 1.3 to 1.85. One run in tuning had 2.4 |
| 4,000 edges with no shield, each with 0.75 misses a second | 1.43 after 40 s | 6, which is all of the demand |
| Five edges' recovery from a dead origin | Within 3 s | 4 s |
| `larkspur outage cut-off --origin queue`: good replies' median, and the other publisher's errors | 0.8 to 1.2 s, and none | 16 s and 335, as with no throttle |

The last row is the price of never refusing on latency. With the detector kept for each kind, it was 0.7 s and none. An unbounded queue and a machine that is briefly busy begin alike.

Single runs of `larkspur outage cut-off`, with development builds on a very busy machine, offered 1.26 and 1.27 times what was served, and 1.22 and 1.44 through a shield. Recovery took 3 to 4 s.

## `Retry-After` for one page

At first it held only for a reader whose every request failed. So a page that answered 503 with `Retry-After` was never spared.
The tests of Varnish and nginx children then failed, and showed a fault of their own: their origin dropped that header from a 503, so they had passed by the old pace alone.
A pause is now kept for the reader together with whichever traits are dead, and still holds for no other reader.
