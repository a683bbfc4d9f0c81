# Offering an origin what it can serve

[A later entry](origin-kinds.md) replaces the blame, the use of latency and the long gaps for 4,000 edges. The figures here are from before it.

**The problem.** When hits stop, every read needs the origin. `larkspur outage` was written first, and showed five edges offering 5.5 times what the origin
served. With an origin that queues, good replies took 17 s, and with a silent one errors took 30 s. A shield helped little, since it passed on
all that it could not share, and its children went round each refusal of its own.

**The limits.** Useful replies cannot exceed the origin's capacity times the readers who share each fetch, so the order of fetches matters as much as
their number. Edges that do not talk learn only by being refused. For 4,000 of them to stay within 1.5 times a capacity of 500, each may be
refused once in 16 s. So no such controller finds a recovery everywhere in under 16 s. Nor can it act in 2 s: by then an edge has sent 1.5 requests.

## Three controllers

`cargo run -p larkspur-throttle --example controllers 4711` runs each on simulated edges, 10 to 210 ms from an origin that serves 500 a second.
Tuning used seed 1. Demand is 3,000 a second.

| | What it limits |
|---|---|
| Window | Requests in flight, to one at least. A refusal or a reply later than 1 s cuts it by 30%, and it grows by one each round trip |
| Ratio | It drops requests at random, so as to send 1.3 times what was served in the last 10 s |
| **Pace** | The gap between requests, which each reply multiplies or divides |

| Origin, edges | Figure | Window | Ratio | Pace |
|---|---|---|---|---|
| Refuses, 5 | Offered to served, seconds 2 to 5 | 1.01 | 1.20 | 1.28 |
| Refuses, 100 | The same | 1.65 | 3.34 | 1.39 |
| Refuses, 4,000 | The same; seconds 10 to 20; 40 to 60 | 5.6; 5.6; 5.6 | 4.6; 2.6; 1.90 | 5.3; 2.5; 1.43 |
| The same at ten times the demand | The same | 35; 35; 35 | 36; 9.6; 2.24 | 7.4; 2.5; 1.49 |
| Queues, 4,000 | The same | 4.8; 1.5; 0.94 | 4.6; 2.5; 1.83 | 6.0; 4.5; 1.11 |
| The same at ten times the demand | The same | 44; 11; 7.7 | 36; 9.7; 2.26 | 29; 36; 1.08 |
| Silent, 5 | Requests a second, seconds 5 to 10 | 2,915 | 138 | 12 |
| Takes 2 to 4 s, 5 | Share of the demand sent, seconds 40 to 60 | 0.4% | 32% | 100% |
| Fails one in ten, 5 | The same | 8% | 39% | 100% |
| Refuses; 5, 100 and 4,000 | Seconds from recovery until 95% is sent | 11, 2, 1 | Over 60 | 2, 9, 24 |

The window is the most exact on a few edges, and recovers soonest on many, because it never backed off: 4,000 windows of one are still far too much.
Its result on slow origins comes from its fixed threshold, which a better one could learn. The ratio throttles any rise in demand, and
recovers by 3% a second. Neither rival was tuned, and the pace was. The pace was chosen because it alone holds on 4,000 edges.

## What each part of the pace gains

Each row is one change on seed 1, against the controller as it then was.

| Change | Before | After |
|---|---|---|
| After a success the next turn comes in 0.1 s, however long the gap | 4,000 edges recover in 49 s | 19 s, with the longest gap raised from 15 to 20 s |
| The longest gap is 25 s | Over seconds 20 to 60, 1.51 | 1.49, and 1.40 in the second half. Recovery takes 23 s |
| A success forgets what the gap gained while the origin was down | 5 edges recover in 7 s, and 4,000 in 15 | 1 and 9 s. On 4,000, 1.46 became 1.50, which a heavier refusal won back |
| Refusals take the rate no lower than 0.8 of what is served | Under a limit for each second, one edge gets 269 of 500 in seconds 2 to 5 | 500, but it offers 1.6 times that |
| The rate grows by e in 1 s, not 0.5 | 1.6 in that case | 1.33 |

- Slower growth without that floor lost a fifth of the useful replies under such a limit. Refusals come in runs there, and the rate swung.
- Doubling the steps, or letting the gap grow twice as fast while nothing is served, gained up to a fifth on 4,000 edges' first 20 s. The second doubles
  a lone edge's recovery, and neither was kept.
- One of five edges starved, and I blamed multiplicative control. It was mostly the model: its timers were exact, so one edge always came just after another.
  A refusal still weighs a little more at a higher rate.
- `Retry-After: 1` on every refusal, if obeyed while others are served, would idle the origin. It holds only after 2 s with no success. At 1 s, 100 edges lost 6 to 9%.

## Slow, behind or silent

Latency alone cannot tell a slow origin from an overloaded one, but its slope can. Under overload each request takes longer than one sent before it, and every edge sees
the same slope, however small its share. Three rises in a row count, unless most replies were overtaken, as slow pages are by quick ones.

Nothing tells a silent origin from one that has just become slow, until a reply comes. So a reader gives up and the fetch goes on. One late page is not enough, since
a page that takes seconds to rebuild after a purge is common. Probing with `OPTIONS` was weighed and not built: a front server answers it while the application hangs.

Real processes showed what the model lacked: readers share fetches. After a silence they went on joining requests that the origin had lost, so the hottest pages hung until
the 30 s timeout. Nobody now joins a fetch that a reader has given up on, and what was sent in a silence stays suspect after it. After a purge of everything, through a shield,
recovery went from over 8 s to 1 s, and errors' median time from 1.5 to 2.7 s to 13 ms.

## Whose fault

One page that always fails, a dead backend for `/search`, and a scraper that gets 429 all look like overload in a count of refusals. So a refusal slows the narrowest
of those that explains it, each with a pace of its own. That replaces the 50 ms for which readers gathered after a failure. The first rule for that
[took healthy sites down](bugs/healthy-origins-were-throttled.md).

At first every 5xx counted. `tests/caches/compare.py` then failed 7 of 40 cases, each with a page that always gives 500. A 500 is a fault, which any reader may be able to provoke. It now only holds its page to 20 requests a second.

## On real processes

`larkspur outage EVENT`, with `--servers 6 --shield lima-0 [--cache C]` for a shield in the edges' city. Release builds on a quiet machine of 32 cores, the eight cases at once, old and new in turn three times.
Figures are ranges over seconds 2 to 12. The origin served all of its 500 a second in every new run, and the other publisher had no error.

| Event | Edges | Offered to served, before | Now | Errors in %, before | Now |
|---|---|---|---|---|---|
| `cut-off` | Built in | 5.38 to 5.47 | 1.29 to 1.31 | 78 to 79 | 60 to 61 |
| | Built in, with a shield | 5.01 to 5.12 | 1.24 to 1.25 | 71 to 73 | 46 to 47 |
| | Varnish, with a shield | 4.70 to 4.72 | 1.23 | 71 to 73 | 44 |
| | nginx, with a shield | 4.97 to 5.09 | 1.24 | 66 to 68 | 45 |
| `purge-all` | Built in | 2.57 to 2.61 | 1.24 to 1.25 | 26 to 27 | 25 |
| | Each of the three, with a shield | 1.43 to 1.49 | 1.17 to 1.19 | 7.3 to 8.1 | 6.8 to 7.7 |

The price is that an error now takes 0.6 s and not 2 ms, with a p99 of 1.1 s at most, and that errors go on for up to 2 s after the origin recovers.
Hits cost 23.4 to 23.8 µs of CPU before and 21.0 to 23.2 after, in runs of 2 s. Their path has not changed, so that is noise.

These are single runs of `cut-off` on a busy machine, with development builds. The new ones had 5,000 pages, and cover the built-in edge and both other caches behind a shield.

| `--origin` | Before, built in | Now |
|---|---|---|
| `limit` | 5.47 times | 1.24 to 1.31 |
| `queue` | Good replies' median 17 s. The other publisher had 316 errors | 0.8 to 1.2 s, with a p99 of 2.6 to 3.6 s, and no such error |
| `silent` | Errors take 30 s | A median of 12 ms. The p99 is 1.5 s built in, 2.4 s in Varnish and 3.7 s in nginx, probably because readers of one page take turns there |

An origin that goes from no delay to 3 s at a stroke costs errors for those first 3 s, which it did not before.

## What else changed, and what did not

- A request that waits is dated when it leaves. Otherwise unconfirmed readers could not join it, and ordering by readers would gain nothing.
- A child does not pace its requests to a shield, whose hits cost the origin nothing.
- A shield labels its refusals as the origin's, which children already accept. One header stops retries in VCL and `proxy_next_upstream`.
- The shares of memory and files stay. They bound the edge's own resources, which a slow origin that is never throttled can still fill. A shield's admission is about purges.
- Passes are not paced. No outage of the cache adds to them, and an upload's duration or failure says nothing of the origin.

## Hosts with no publisher

They stop being hits when the agent stops, and that cannot be changed safely. An unconfirmed server does not know that a host still has no publisher. One may be added and
may purge meanwhile, and its receipt says `done` once that server's lease has run out. The server would go on serving the old page. The only safe form is an operator's word
that a host will never have a publisher, and a second Varnish or nginx without the module already says that.
