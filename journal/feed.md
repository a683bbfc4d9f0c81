# The feed: the log says what there was, and the history only says what it was called

**The problem.** Nothing but three caches could get purges. Servers have only fingerprints, and the [history](history.md), which has the text, may lack records.
A follower must never be told that it has everything when it does not. [The argument](../crates/history/README.md#why-the-feed-skips-nothing) is in the manual.

## When is it complete?

| Option | Verdict |
|---|---|
| Follow the history's rows, with its audit as the proof | Rows are filed again and evicted, adopted records come late under another source, and repeats have no record. Every crash leaves a doubt. On paper |
| Each intake announces how far it has recorded | A dead one announces nothing, and that is just when it matters. On paper |
| Hash each record's keys again, and match them with the log | It needs no positions. But it ties the feed to every kind of key, and an abridged record has no keys. On paper |
| **Match the log's purges with records by position and count** | Chosen. It needs no new stored data but an index, and no trust in the history. Purges after a 503, sweeps and forks need no rule of their own |

A repeat's purges have no ID. Their line first stood at the purges themselves, on paper, but two requests with one key could then take each other's place. It stands at the memo.
So each repeat holds its stream's lines back for about a round trip, until the memo is saved.

## How the text gets there

A call takes about two round trips, and the intakes lie up to 240 ms apart, so fetching alone could not meet 500 ms. That is reckoned, and was not built.
An intake with followers gets the batches that go to [witnesses](witnesses.md) anyway, and keeps them only in memory. Those copies follow the witnesses' pace, and have no
congestion control of their own, so a follower belongs at an intake with an ample link.

## Measured

`benchmarks/feed/run.py`, with seven intakes and eight servers of the brief's world, at 100,000 purges a second in requests of 50 on average. Real processes, on 12 cores of a machine
whose other cores and disk were busy with builds. Times are p50 / p95 in ms. The runs are in the order made, 15 s each.

| Followers | Acknowledgement | `wait=connected` | Feed, after the acknowledgement |
|---|---|---|---|
| None | 105 / 175 | 322 / 355 | |
| Ten, over all intakes | 112 / 182 | 330 / 365 | 11 / 87 in Washington |
| None | 105 / 175 | 324 / 357 | |
| Ten, over all intakes | 109 / 178 | 325 / 361 | 38 / 84 in Tokyo |
| None | 104 / 175 | 322 / 355 | |
| Ten, at one intake | 106 / 176 | 324 / 358 | 5 / 36 in Frankfurt |
| One, at 10% loss, on 8 cores | 117 / 182 | 335 / 378 | 16 / 147 |

So ten followers cost 1 to 7 ms, on cores that they shared with the intakes. On 8 cores an earlier build's ten took the acknowledgement to 188 / 736, in one run.
An intake with followers uses about 15% of a core and 210 MiB more.

With 8 URLs in the mean request, the feed's p95 was 303 and 196 on 12 cores. On 8 it was 1,093, when acknowledgements took 1,381, and 240 with the data in memory. With single URLs it was 220
at 25,000 a second. The script cannot offer 100,000 of those.

Four runs of 62 to 110 s killed, wiped and cut off intakes, and killed the follower, for 5 s each. None missed any of 120,000 to 213,000 acknowledged requests, counting lines
alone and no flush. Three had one flush each, and under 1% of lines came twice.

**The flush is the main cost.** A frame leaves up to 8 ms before its records do, so an intake that dies under load often leaves purges in the log whose text nobody has. They were never acknowledged.
The line could say so, and let a follower spare its cache, if every other voter answered that it had run and lost nothing since before those frames. That is not built.

## Wrong guesses

- **That the script could parse each line as it came.** With small requests that gave a p95 of 3 to 4 s, while the feed's thread was 14% busy. It now parses afterwards. The table is from before that.
- **That the keeper copies only 40,000 URLs a second across an ocean.** With all the load through Tokyo, the copy was whole 1.1 s after 15 s at 300,000 a second, and 2.3 s after 100,000
  at 10% loss. These URLs have 48 random bits, and longer ones will be slower. So it was left alone. The feed does not wait for it in any case.
- **That the history's spelling would do.** It sorts a query, so Squid would keep `/list?b=2&a=1`. A record now also has the sender's spelling, where that differs.
- **That a witness could hand its batches to the feed once it had synced them.** That put a busy disk in the way, and may be why the first build's p95 was 1,240 ms in one run and 149 in the next.
  The feed now takes the pieces itself, and goes on as soon as a record comes, even during a fetch. Neither change was measured alone.
