# Feeders send too much

**Problem.** With catch-up on [its own thread](a-thread-below-the-push.md), `long-split` still took 31 s on real machines and 5.9 s simulated. I had taken the cost of each byte for the limit.

All figures are of one run. The simulated world is Europe's 28 cities with 161 edges, and two edges beside each other intake. The backlog is 115 MB with its frames' headers.

## Who sends what

Logging each download showed that the last to finish were always behind a few feeders. One sent to its city's other feeder, the top-ranked member, other cities, an intake and its own host: up to 2.8 copies, at its link's limit throughout.

| Simulated | The backlog gathered in 17 s | `long-split` | Copies from the busiest feeder |
|---|---|---|---|
| Before | 4.8 s | 5.9 s | 2.8 |
| No preference for cities within 40 ms, and intakes read from the logs | 5.0 s | | 1.8 |
| And a city's second feeder takes each chunk from a member | 4.4 s | | 1.5 |
| Intakes read from feeders again, and a download begins twice as fast | 4.6 s | 4.4 s | 2.1 |
| **And a chunk stays in memory while it is being fetched** | | 4.3 s | |

Intakes that read from the logs doubled the logs' work, delayed everyone's first chunks and finished last. That was level for the edges, so I kept the cheaper way.
A rule that a feeder supplies its own host (d2a6b5e) saved the host a copy and cost the feeder one. It is gone.

**Roofline.** The first second is spent learning the goal and crossing the ocean, with three rounds of lost pieces. A feeder beside an intake then sends two copies, which is 2.5 s.
One simulated machine in twenty is up to 2.5 times slower, and needs about as long for its own copy. So 3 s needs fewer bytes, as by a filter that an intake builds.

## Real machines

Four-core virtual machines, with traffic through tunnels. A worker's 1.2 core-seconds, measured on loopback:

| Part | Share |
|---|---|
| The gate, with a million keys | 20% |
| First touches of memory | 17% |
| Sockets | 13% |
| Datagrams' tags | 9% |
| SHA-256 | 7% |
| Copies | 5% |
| The link emulator | About 2% |

| Change | Result |
|---|---|
| `bench` spreads Europe's edges over all machines, and leaves them their huge pages | `short.toml` with 126 edges on six machines: 15.1 s became 10.8. This changes the rig, not the product. `long-split` then took 13.2 s, with one sampled machine a quarter idle |
| The worker takes at most one turn in 2 ms | On loopback 4.6 s became 3.6, with 4% less processor |
| The feeders' relief above | `short.toml`, on other machines: 11.3 and 13.9 s. So no gain was shown |

The slow runs ended at 13.5 s for a whole city, which is the backlog at the pace's floor of 8 MB/s. A source that loses its core between stamping a piece and sending it looks like a queue, and so does a tunnel.

| Pace | `short.toml` | p95 in Europe meanwhile |
|---|---|---|
| Delay alone slows it to 8 MB/s | 11.3, 13.9 s | 82, 80 ms |
| The same, once the delay has lasted 50 ms, not 8 | 14.1 s | 84 ms |
| **To 32 MB/s** | 9.7 s | 87 ms |

In the first and the last of these runs, 40 and 19 of Washington's servers missed `fast`. Where I looked, such misses began with `short.toml`'s flood, before the heal. None missed in `long-split`.
With 16 edges and three intakes on four cores, the higher floor made 13 miss, against none. I kept it, since a deployed edge has cores of its own. Simulated, it changes nothing.

## Left

- The pace is no simpler. It needs a sign of a queue that scheduling cannot fake, such as the kernel's time of sending.
- Unfinished chunks are counted by a guess until their first piece comes. When chunks grew threefold, a feeder held 30 MB of them, not 16.
- With huge pages an edge's resident size grows by about 65 MiB, of which its purge state is 22 to 34.
- On 4,000 real servers [it collapsed](proof-on-4000-servers.md#catch-up-collapsed).
