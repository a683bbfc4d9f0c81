# The history of purges, and `explain`

Frames carry only fingerprints, so nothing could say who had purged what. The history needs the text. It must be searchable at
any intake, survive the loss of one, cost the purge path under 5%, and not let one publisher push out the others.

## How the text travels

| Option | Why not |
|---|---|
| In frames | A URL is about seven times its fingerprint, and every edge would get it. |
| To every intake, and search locally | At 40,000 purges a second that is more bytes between intakes than the frames are. A search just after a purge would still need to ask the others. |
| HTTP between nodes | It has congestion control for free. But it needs a new port through every firewall, and `explain` would need one on 4,000 edges. Admin ports are on loopback, and an intake does not know its peers' HTTP addresses or certificates. |
| **Calls on the nodes' UDP socket, to one other intake** | Chosen. It needs no setting, follows replaced intakes, reaches edges, and the lab's faults apply to it. |

The price is a small transport: pieces, a request for the missing ones after 300 ms of silence, and a fixed pace of 800 datagrams
a second. It has no congestion control, and relies on that pace. These options were weighed on paper, and only the last was built.

A search asks every intake, so it sees a purge that another took a moment ago, and knows whose answer it lacks.

The reply does not wait for the copy. A record needs the purge's ID, which exists only once the purge is saved, so waiting would
add a round trip to every purge. A run that has no closing row is reported instead. That warning is broad: it stays on every search
that covers the failed run, whether or not anything was lost. Comparing positions with the log could narrow it.

## How it is stored

SQLite's format is promised to stay readable, which the Rust key-value stores do not promise. `f3bc8a5` has the comparison below:
a million one-URL requests from 12,000 publishers, committed 3,000 at a time, in one run on a busy machine.

| Layout | Processor time a request |
|---|---|
| An SQLite row for each request, with one index | 13.6 µs |
| Packed rows | 2.1 µs |

A whole request costs about 25 µs, so the first was out. Packing by publisher at each write fails too, since 12,000 publishers
make nearly a row a request. Packing all together is cheap, but then a search reads everyone's records, and eviction must rewrite rows.
So records are written twice: together at once, and by publisher once a minute.

Rows hold text and no fingerprints. Text compresses, to about 18 bytes for a URL with 48 random bits, and allows near misses.
A test holds the matching of text to the matching of fingerprints. There is no index by URL: a search scans one publisher's rows,
and ends its page after 48 MiB.

A publisher over 16 KiB a second gets rows of its own at once, in a second lane that is copied separately. Without that, a flood would
queue ahead of everyone's copies.

## What it costs

`perf record` of one of seven intakes under `benchmarks/intake/run.py`, a development build on a busy machine, one run each:

| Load | The history's thread | Writing the reply's JSON, which is mostly `understood` |
|---|---|---|
| One purge a request, 47,000 a second | 3.2% of the process's time | 0.5% |
| 1,000 URLs a request, 2.0 million a second | 8.8% | 1.3% |

Copying the text and building `understood` add some more on the HTTP threads. The thread's share for batches was 12.3% at first, with
three intakes. Fresh pages for each row cost as much as compressing did, so the buffers are now reused, and a reply lists 4 KiB of keys in place of 8.

Most of the thread's work was then SQLite's: a row for each request rewrote more pages of indexes than of data. Since `d45a8f3` a heavy publisher's
rows wait up to 0.5 s. In two runs each, that took the thread's share for batches from 10.1% and 10.5% to 4.5% and 4.6%.

**The thread's share understates the cost, and the goal of 5% is missed.** Against `79a3157`, which keeps no text, a purge takes 14% more processor time
singly and 28% more in batches ([performance.md](figures-before-0.5.0.md#parts)). Comparing one profile of each puts about 5 points of the batches' cost in the thread, 6 in the
reply's `understood`, and 5 in copying the text.

Since e53c941 records reach the thread as flat bytes, so it frees no other thread's memory, and a reply lists 2 KiB of keys. [An intake's threads](intake-threads.md) has the rest. In seven
alternating pairs on quiet machines, against a build that keeps no text and lists none, a purge costs 5% more singly (from 11% less to 14% more) and 9% more in batches (0 to 23%).
About 2.5 and 5 points of those are on the history's own thread. **Batches still miss the goal**: each key's text is copied three times and compressed. Keys that share their common start are untried.

## Checked on real processes

Seven intakes and 14 edges on one busy machine, with the built-in world's delays:

| Trial | Result |
|---|---|
| 14 searches at 10% loss, just after a flood of 414,000 URLs in 8 s | All complete, in 0.4 to 1.1 s |
| `explain` of all 14 edges at 10% loss, three times | All answered, in 1.2 to 1.5 s |
| An intake wiped straight after its 200, three times | The purge was listed each time, with the warning |
| Three intakes on one disk of 200 MiB, and 270 MB of URLs that do not compress | All were acknowledged, no history passed 27 MiB, and a quiet publisher's was whole |

## What went wrong

- I took `incremental_vacuum` to shorten the file. With a write-ahead log only a checkpoint does, so a nearly full disk got nothing back.
- Eviction first freed the excess in pages from the rows' own bytes. When the cap fell steeply, the pages' overhead alone exceeded what
  was to be left, and every publisher lost everything. It now cuts in proportion.
- Recording where the handler gets its ID would miss a sender that hangs up, since hyper then drops the handler. That is just who an
  operator looks for, so a task that outlives the handlers records.
- `GET /v1/purges` with no parameters first listed everything. A redirect turns a purge into exactly that request, and 200 would have passed for success.

## `explain`

The verdict is the edge's own gate's, and the history only supplies the reason. Comparing a fetch's time with a purge's would
rest on two wall clocks. A copy that the gate allows, under a purge that is done, must have been fetched since.

An edge looks the page up by its exact spelling. Scanning the cache by fingerprint would find other spellings too, but would hold
the store's locks for tens of milliseconds, at any publisher's request.

The edge's name is a header of its own. Released docs show `Cache-Status: larkspur; hit`, and programs compare it whole.

## Metrics for each publisher

Exporting the first 100 publishers seen would bound the series, but would rarely include the one that matters. So all are counted, and
a scrape takes the 100 busiest. There is no series for the rest, since it would fall whenever one of them rose into view.
