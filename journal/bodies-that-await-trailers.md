# Bodies that await trailers

**Decision.** Only the reader who began a fetch gets a chunked body before it ends. Others wait, and after 2 s fetch for
themselves. Traffic Server sends them to the origin at once.

## The problem

A trailer can say `private`, or name a tag that has been purged, after a second reader has had the head and most of the body.
A model tester showed Bob getting "the account of alice" from a built-in edge, with no fault. The reply then broke off, which took nothing back.

Earlier fixes [cut joiners off](bugs/joiners-who-could-not-be-cut-off.md), and needed a rule for each reply that cannot be broken off: a 304, a `HEAD`, HTTP/1.0, an ESI page, and each of those behind a shield.
Six expected failures were left. Before its end, a body with such a trailer is byte for byte the same as an ordinary one, so no cheaper rule can be right.

## What each cache does

| Cache | The other readers |
|---|---|
| The built-in edge, also as a shield | `Object::open` gives out no chunked body that is arriving, so no hit, join, 304 or stale fallback can. Readers wait, and the copy is judged as of the start of their wait. A body that ends with its connection has no trailers, and is streamed to all as before |
| Varnish | `vcl_hit` polls for the end, since Varnish's own wait has no timeout. It cannot tell a chunked body from another of unknown length, such as one that VCL compresses, so those wait too |
| Traffic Server | It lets readers in only once 1 MB is stored, and has those of a shorter body wait for its end. The plugin refuses the join, since a copy may be freed during a pause |
| nginx | No change. It shows nobody a file that is being written |

Only nginx, from 1.29.4, speaks HTTP/2 to origins, where a body of stated length can have trailers too. Its source reads to the end of the stream before it
stores, and a new test passes with 1.31.1. The plugin runs only in Traffic Server 9.2, and the other two ask origins in HTTP/1.

## The fetch of a reader who gives up

| Option | Outcome |
|---|---|
| An ordinary fetch | [Tried before](bugs/a-304-came-before-a-purged-trailer.md): each displaced the arriving body, so a slow page was never stored |
| Store whichever ends first | Not built. Hundreds of bodies would take the cache's memory, and could push out the first |
| Wait without a limit | Not built. For a page that ends, it is never slower to the last byte, and costs one fetch. But the readers of an endless stream would never get a byte |
| A pass, in Varnish | Not built for the first try. It skips the shield, and Varnish alone fails a body at any trailer |
| **A fetch that leaves the store alone** | Chosen. In Varnish it is a forced miss whose object has no lifetime |

Such fetches count against the origin's limits like any others, and the built-in edge keeps a part of the publisher's share from them.
If one is refused or fails, its reader goes back to waiting: for the origin's timeout at the built-in edge, and for 30 s at Varnish.

## What it costs

A thousand readers came evenly over the middle 80% of a first fetch, of 20 kB in ten chunks. These are real processes on one machine, at a load of 80 to 200 on 24 cores, with one
Python process as the origin and all readers. So the waits are rough. Each cell spans three runs, at 23fc18e8 and then with the rule.

| Cache | Page | Origin fetches | Median wait for the first byte, s | Longest wait for the last byte, s |
|---|---|---|---|---|
| Built-in | 1 s | 1, then 1 | 0.01–0.21, then 0.62–0.75 | 1.2–1.3, then 1.0–1.3 |
| | 5 s | 1, then 635–647 | 0.00–0.02, then 2.1–2.3 | 5.1–5.4, then 7.7–8.1 |
| Varnish | 1 s | 1, then 1 | 0.06–0.56, then 0.53–0.69 | 1.4–1.5, then 1.2–1.4 |
| | 5 s | 1, then 410–493 | 0.00–0.02, then 2.3–2.4 | 5.2–5.5, then 9.5–11.1 |
| Varnish behind a shield | 1 s | 1, then 1 | 0.65–1.9, then 0.77–2.5 | 1.5–2.8, then 1.5–3.2 |
| | 5 s | 1, then 73–110 | 0.02–0.46, then 2.9–3.4 | 5.3–6.4, then 9.7–10.0 |
| Traffic Server | 1 s | 1, then 1 | 0.66–0.83, then 0.72–0.74 | 1.2–1.4, then 1.2–1.3 |
| | 5 s | 1, then 1 | 2.7, then 2.6–3.1 | 5.0, then 5.0–5.2 |
| | 5 s, 1.3 MB | 1, then 466–893 | 0.04–0.65, then 3.2–5.0 | 5.8–7.1, then 11.2–15.0 |

In every run all readers got the whole page, and it was stored when the last had finished. Behind a shield a reader waits 2 s at each tier, so fewer give up.

| With a limit on the origin | Fetches | Readers |
|---|---|---|
| Varnish, `.max_connections = 50`, the 5 s page | 50 | All got 200 |
| Traffic Server, `per_server.connection.max` of 50, the 1.3 MB page | 50–51 | **865 to 950 got 503.** It has no way back to waiting |
| Built-in, `max_fetches = 8`, 50 readers in a test | Under 8 | All got 200 |

The built-in edge's pacing goes by the heads of replies. It does not slow an origin that sends its heads promptly and its bodies slowly.
Each reader of a chunked body that is too large to store now has a fetch of its own. `Content-Length` avoids all of these costs.

## A wrong guess

I expected to delete the code that lets readers of an overflowing body go on at different speeds. A body that ends with its connection still needs it, as does one of stated length in a full process.

**Tests.** `crates/proxy/tests/proxy/trailers.rs`, and the users of `tests/caches/joiners.py`.
