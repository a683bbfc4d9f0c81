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

A reader sends a few peers the spans that it lacks, every 20 ms. Each answers which of those it has, is fetching, or does not want. The reader fetches the rarest first, from whichever holder has room.

Peers lie in tiers: the host, the city, the feeders, the region, the logs, and far sites. **One rule** decides when a reader may fetch from a tier: once it has waited out its *place*.

| Each nearer peer that | Adds, in head starts |
|---|---|
| Wants the chunk, and ranks higher for it by a hash | 1 |
| Is fetching it | 2 |
| Is a nearer log | 2 |
| Has it | 8 |

A head start is 200 ms, and the time that a chunk takes from that tier. The wait begins only when the reader has nothing of its own to fetch there. So turns are a way to share work, and an idle reader steals from a slow one.
A download that takes two head starts moves to another holder, with the pieces that have come.

- **No single source.** A place is finite, and nothing that a peer says restarts the wait.
- **One copy for each link.** In good weather only the first in turn has no wait. The rest have the chunk from it before theirs ends.
- **No circles.** Nobody waits for a peer, only for a time.
- **Few peers.** A feeder gives each member its host's readers, and those 1, 2, 4, ... places round a ring. Only eight *seeders* read from the feeders.
- **Intakes read the logs,** and take no turns. Publishers may be waiting for them.
- **Safety is untouched.** Chunks are opaque to the swarm. `streams/` proves each frame, and only a lease confirms an edge.

A city is no faster than its two feeders together. Its members read the logs themselves only when the feeders decline, fall silent, or have brought nothing for 3 s.
