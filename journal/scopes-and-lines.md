# Scopes, lines and the history's size

## Where a scope is checked

Four APIs and many readings lead to one place, where a key in its one spelling becomes a fingerprint. The scope is checked there, so no API can forget it, and dot segments and escapes are already gone.

| Question | Chosen | The other way |
|---|---|---|
| One reading of a key is outside the scope, as in `/blog/a /shop` | 403, which names the reading | Leaving it out gives a 200 for a page that stays stale |
| `www_alias`, and a prefix on one of the two hosts | It covers both | Purging one leaves the twin stale. Refusing makes the token useless |
| A tag, and a token with prefixes | Only if `kinds` names tags | An intake does not know where a tag's pages are |
| A purge of the whole host, in the history of a narrow token | Shown only when it asks about a page of its own, and with no other key | If it were hidden, `explain` would say that nothing covers the page |
| A receipt whose record no intake can give | Given, with no keys | A token would lose the receipts of its own purges with the history. IDs cannot be guessed |

Each intake filters before it fills a page, so hidden purges neither shorten pages nor show in `omitted`.
A request in progress used to fail if any of its publisher's tokens was revoked. Now that publishers make and revoke their own, only the request's own counts.

## Lines

| Option | Why it lost |
|---|---|
| One endless request, with results streamed back | Most clients send the whole body before they read, and so stall once the results back up. After a failure nobody knows which lines were saved |
| A purge and a record for each line | About six times as slow, as the last row below shows |
| **A bounded body, and lines of one manner merged** | Chosen. It has a request's limits and retries, and the command makes the stream |

`benchmarks/stream/run`, on `larkspur up` with intakes in London, Paris and Washington, sent to the one that is farthest from a majority. The build is the dev profile, and the machine's load was about 50. Medians of three, in ms, with the client's start:

| URLs | 1 | 100 | 10,000 | 1,000,000 |
|---|---|---|---|---|
| The command, a file | 116 | 117 | 275 | 20,724 |
| The command, standard input, with no wait for more lines | 129 | 260 | 479 | 21,511 |
| The API, a list | 125 | 141 | 146 | |
| Lines | 125 | 146 | 176 | |
| Lines in gzip | 129 | 139 | 183 | |
| Lines, each with a reason of its own | 123 | 161 | 1,088 | |

A million take 20 s because a publisher may send 50,000 a second. The stream's first line goes alone, which doubles the time of a short list.

Of 86 other ways to save three sample lists, none purged a wrong key or lost one in silence. JSON Lines with bare carriage returns, comments or trailing commas are refused in the line's result.

## The history's size

The default said seven days, and had 2 GiB. In `larkspur bench steady --servers 5 --seconds 260`, at 3,000 requests a second, the used pages of six intakes' files grew by 35, 58 or 73 kB a second, from the 40th second to the 220th.
That is 55 bytes for each copy of a request, and the busiest began to evict after seven hours. Eviction levels the publishers, so by calculation the largest would in the end keep under a minute after each one.

| Option | |
|---|---|
| Say seven hours | Does not help the largest |
| Two days, in 16 GiB | An upgrade would delete five days of every small network's history |
| **Seven days, in 64 GiB** | Chosen. The history already keeps to an eighth of the free disk, so a small one is safe. A full refill would take 14 hours. No file of that size has been tried |

`kept_since` now also counts what was evicted. It used to give the retention.
