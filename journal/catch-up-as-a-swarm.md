# Catch-up as a swarm

**Problem.** On 4,000 real servers, 743 of Europe's 1,200 were not back 30 s after the heal. From then on the network was idle, and cities finished one at a time.

## The cause

The events of five cities have one shape. One feeder is done at about 12 s, and everyone else finishes within one second, much later: Manchester at 51 s, Stockholm at 61.

The [download](catch-up-as-a-download.md) gave each chunk one tree. The top-ranked member took the chunk from a feeder, and all others waited for it, the second feeder included.
So every member was the only way in for a share of the chunks, over one path. Three rules were meant to free those who waited, and none of them looked at that path:

| Rule | Why it did not fire |
|---|---|
| A source that is far behind its reader declines | The member lacked only the chunks that everybody lacked |
| A source that is silent is passed over | It answered every order, saying that the chunk was coming |
| After 3 s without progress a reader stops waiting | Any chunk or piece restarted the 3 s, and a trickle brings some |

A download that had begun was never reconsidered either. So a city took as long as the slowest of its paths, and 156 servers have thousands.
Why a path stayed slow on an idle network was the transport's fault: an overflow took one pair's pace down to 16 to 500 kB/s, and it regained little.

**Wrong guess:** that the late feeder was the slow one, and that members waited for its half of the chunks. In a scripted city of eight, a feeder that could hardly receive took 33 s or more,
and delayed nobody. It could not have been so anyway, since the early feeder would then have waited too.

Slowing **one path, from one feeder to one member,** gives the real shape. The backlog is 22 MB, and that path carries 230 kB/s.

| The slow path ends at | The feeders | The six members |
|---|---|---|
| No member | 0.8 s | 0.8 s |
| Member 7 | 0.6 and 0.7 s | All at 14.5 s |
| Member 6 | 0.6 s | Two at 9.1 s |
| Member 5 | 0.6 and 0.7 s | 3.6 to 6.4 s |

## Options

| Design | For | Against |
|---|---|---|
| Keep the trees, and add a timeout to each order | Small | A fourth rule of the same kind. The order still names one source, and trickles set the timeout |
| Order each chunk from several parents | No single source | 2,500 names, to four parents, repeated. Orders and waiters were already a large part of the worker's time |
| BitTorrent as it is | Known to be robust | Everyone fetches from whoever is idle. Each server of a host, and each city, takes its own copy, and the real machines carry about 250 Mbit/s |
| Peers announce what they have | The least delay | A fast region floods a thin city with announcements. Sources keep state for each reader |
| **Readers ask, fetch only what is offered, and take turns at each link** | Nobody waits for a promise. The reader sets the cost | A round of asks for each hop |

## The design

A reader sends a few peers the spans that it lacks, every 40 ms. Each answers which of those it has, is fetching, or does not want. The reader fetches the rarest first, from whichever holder has room.

Peers lie in tiers: the host, the city, the feeders, the region, the logs, and far sites. **One rule** decides when a reader may fetch from a tier: once it has waited out its *place*.

| Each nearer peer that | Adds, in head starts |
|---|---|
| Wants the chunk, and ranks higher for it by a hash | 1 |
| Is fetching it | 2 |
| Is a nearer log | 2 |
| Has it | 8, or 40 on the same host, or 1 if it is a slow source |

A head start is 200 ms, and the time that a chunk takes from that tier. The wait begins only when the reader has nothing of its own to fetch there. So turns are a way to share work, and an idle reader steals from a slow one.
A download that takes two head starts moves to another holder, with the pieces that have come.

- **No single source.** A place is finite, and peers can restart the wait only twice for each tier.
- **One copy for each link.** In good weather only the first in turn has no wait. The rest have the chunk from it before theirs ends.
- **No circles.** Nobody waits for a peer, only for a time.
- **Few peers.** A feeder gives each member its host's readers, and those 1, 2, 4, ... places round a ring. Only eight *seeders* read from the feeders, and the feeders' hosts supply nobody else.
- **Intakes read the logs,** and take no turns. Publishers may be waiting for them.
- **Safety is untouched.** Chunks are opaque to the swarm. `streams/` proves each frame, and only a lease confirms an edge.

A city is no faster than its two feeders together. Its members read the logs themselves only when the feeders decline, or have brought nothing for 3 s.

## What a bad peer costs

The crate's own tests run a city of twelve with opaque chunks, at 10% loss. Each node in turn is the culprit, and the table has the longest that the others took. The backlog was 8 MB, and 1.1 s was usual.

| The culprit | First design | With slow sources counted as one |
|---|---|---|
| Is behind one slow path from a feeder | 1.6 s | 1.5 s |
| Dies midway | 1.8 s | 1.8 s |
| Receives 230 kB/s | 3.4 s | 3.4 s |
| Sends 230 kB/s | 14.2 s | 2.9 s |
| Offers everything and sends nothing | 14.3 s | 3.8 s |
| Both feeders receive nothing | 16.7 s | 6.6 s |

In the first design a slow source lengthened the head start by which it was judged. And seeders that had turned to the logs stopped as soon as a neighbour passed them a chunk.
In six cities of five hosts, 1.01 copies left the logs, 1.01 entered each city and 1.03 each host.

## Simulated

`crowded-europe`, 142 servers, seed 7, one run each. In `shared-machines.toml` six servers share two cores and 300 Mbit/s.

| Build | `short.toml` | `shared-machines.toml` | Miss `fast` there |
|---|---|---|---|
| Release 0.4.0 | 3.6 s | 16.1 s | 132 |
| The new congestion controller, with the trees | | 16.1 s | 0 |
| The swarm, while each simulated server had an IP address of its own | | 20.6 s | 0 |
| The swarm, with one address for each machine | 3.6 s | 13.4 s | 0 |
| Asks half as often, five sources, and the feeders' hosts spared | 4.2 s | 10.1 s | 0 |
| With all later changes | 4.1 s | 11.0 s | 0 |

The third row is a real cost. The trees followed address prefixes, and so sent one copy into each subnet. The swarm knows only hosts, so servers that share a link under different addresses each take a copy.
Asking less often gave up 0.6 s on idle machines, for the sake of full ones.

## Real processes, and what the simulator had not shown

The same world on one machine of 32 cores, without link-time optimisation. That is four readers to a core, beside a push that takes a third of the machine.
The machines were virtual, and some hosts withheld much of their time. The first run in a fresh one also pays for its first touch of memory, which was 0.2 core-seconds an edge.

| Build | Catch-up, and servers that miss `fast` | Notes |
|---|---|---|
| The swarm as first written | 20.9 s, 103; 15.9 s, 0; 18.0 s, 88; 17.0 s, 132 | The first and the last were first runs |
| Fewer asks and sources, no early turn to the logs, no shared locks | 20.3 s, 111 | A first run, on a starved host |
| The same, with the thread in the idle class | 23.0 s, 0 | The push was untouched, but a quarter of the cores stood idle |
| The same, in the batch class, and with no memory given back | 17.4 s, 0 | One feeder stood still for 8 s |
| Batch, and late turns make up for their wait | 21.6 s, 132; 14.1 s, 0 | A first run on a starved host, and a second |
| And the window covers the wait for a core | 12.6 s, 0; 11.3 s, 0; 21.0 s, 132 | The last on a starved host |

These are too few and too noisy to credit any one change. The faults themselves were plain in profiles and logs:

- **Members read the logs.** For a moment after a heal a feeder declines, since it does not know yet that it is behind. A starved one falls silent. Members now give it 600 ms, and ignore its silence.
- **Asks were a load of their own.** Each feeder answered 1,400 a second, and a reader spent about 0.17 core-seconds on offers and plans. It now spends about 0.05.
- **Dozens of sources made every chunk slow.** A feeder had up to 75 unfinished, and the oldest was 5 s old.
- **The push could wait for the bulk thread,** which took the gate's lock for every frame and might lose its core just then. Late purges now skip the lock unless a fetch in flight is older than they are.
- **A token bucket assumes a thread that runs when it is due.** On a full machine turns were 10 to 50 ms apart, and each could send 2 ms of the rate. With a turn every 40 ms the crate's test took 15.0 s, and 6.0 once a turn could make up for 12 ms. Making up for 30 gained nothing more.

**Wrong guess:** that the idle class would settle priority for good. It does, but its threads seem to gather on a few cores, and a server that readers keep busy would never catch up.

### Against the release

The two builds ran in turn on one machine, whose memory had been touched beforehand. The new one has the new congestion controller too, and the misses ended with that in the simulator.

| Seed | Release 0.4.0: catch-up, misses, Europe's p95 meanwhile | 553b7ac5 |
|---|---|---|
| 7 | 18.4 s, 132, 798 ms | 19.4 s, 0, 75 ms |
| 8 | 17.0 s, 132, 861 ms | 13.6 s, 0, 72 ms |
| 9 | 18.3 s, 132, 858 ms | 13.8 s, 0, 72 ms |

The 19.4 s is not explained, and that run's logs were not kept. Its host withheld 62 core-seconds, against 2 to 15 in the other five.

### On many machines, starved hosts took a copy each

`long-split` on 1,000 real servers and 56 four-core machines took **33.5 s**, one run, and 33 servers missed `fast`. Nothing stalled. Machines that took in 1.5 copies were done in 10 to 13 s, and the ten slowest took in 4 to 7. That count [proved wrong](catch-up-on-full-cores.md#the-copies-were-not-the-cause).

Those were 60 to 79% busy with the push alone. There a chunk from the same host took over 150 ms, so every neighbour passed for a slow source, and every head start of 200 ms ran out. Each server then fetched from other hosts,
which cost the tunnel's processor time and starved the host further. **I had judged slowness against a constant,** and the simulator's machines were never that starved.

Now a source on the same host is slow only beside those elsewhere, a first claim restarts the wait, and head starts grow with the time that the host's peers take to answer.
In the crate's test one host of six servers gets turns at random, and the rest of its city is sound:

| Mean time between turns | Copies into that host, before | After | Time, before | After |
|---|---|---|---|---|
| 50 ms | 2.4 | 1.03 | 3.2 s | 3.6 s |
| 100 ms | 4.1 | 1.10 | 4.7 s | 6.5 s |
| 200 ms | 5.1 | 1.21 | 8.7 s | 13.4 s |

That test charges nothing for a copy, so it shows the cost of the change and not its gain. With turns exactly 200 ms apart it did not finish in 30 s: one server's requests always waited as long, which the transport takes for a queue.

Left: a download that moves is exempt from the limit on sources, so starved feeders still had up to 128 unfinished, and the oldest was 10 s old.

## The roofline

Core-seconds on an edge's bulk thread for 12 million purges, in a warm run of the machine above, with empty caches.

| Part | Spent | Needed | Why the rest |
|---|---|---|---|
| The kernel | 0.27 | 0.04 | Short trains, and 100 to 300 turns a second |
| Datagrams' tags | 0.12 | 0.03 | AES-GCM-SIV derives a key for each datagram |
| Copies and zeroing | 0.12 | 0.02 | Three on the way out and two on the way in, of which two are the emulator's |
| SHA-256 | 0.08 | 0.08 | |
| The gate | 0.04 | 0.02 | |
| Offers and plans | 0.05 | | |
| The rest, in parts of under 0.02 each | 0.40 | | Much of it is the emulator, and calls that link-time optimisation would inline |
| In all | 1.08 | 0.2 | |

132 edges then need 143 core-seconds, and the push leaves about 16 cores. So 9 s is this machine's limit, and **6 s is missed**. It needs about 0.6.
With a million keys the gate took 0.25 before its loops were tightened. That was not measured again. Spooling only what a node brought in took the spool's thread from 0.15 to between 0.02 and 0.12.

Not tried: one tag for a whole train, with a counter for its nonce; sealing in the batch's own buffer; and a pool of chunks' buffers. They might save 0.25 together.

## Intakes after an outage

Tokyo takes a second of a burst, loses its majority, and acknowledges nothing after the heal until London has that second.

| London | Tokyo's first acknowledgement after the heal |
|---|---|
| Leaves the gap to repair for 300 ms, asks, and guesses a small chunk | 1.75 s |
| Takes Tokyo's report for an offer, reads a gap of 64 frames at once, and asks for whole chunks in two copies | 0.48 s |

Doing so always was wrong. In a flood on thin links logs lack frames too, and haste sent 25 to 58 MB of chunks where 6 to 12 did. So it lasts 3 s from when an intake is heard again.
