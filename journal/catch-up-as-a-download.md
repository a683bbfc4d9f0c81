# Catch-up as a download

Its trees were replaced by [Catch-up as a swarm](catch-up-as-a-swarm.md).

**Problem.** 1,200 real servers took 28 s to read 96 MB, which is 0.8 s of a link, and a backlog with holes emptied caches.

## Why the carousel was slow

All runs here gather the backlog of `long-split` in 40 s (`benchmarks/catch-up/short.toml`), with 10% loss and a million keys in each cache. One run each.

| Release 0.2.0 | Catch-up | Changes of head |
|---|---|---|
| Simulated, 160 edges in Europe's 28 cities; 1,200 | 5.1 s; 5.2 s | 0 |
| The 160, with ten million keys | 11.8 s, and three times the bytes | 12 |
| The 160, each taking in 160 Mbit/s, at which the transfer is 4.8 s | 20.2 s | 70 |
| `holes`, seed 1 | Three caches emptied | 16 |
| Real, 200 edges in six cities, 12 to a four-core machine | 20.3 s | |

So size was not the cause, and saturation was. A reader that fell out of its source's 12 MiB waited for another lap, and a full queue changed the city's roles.
I had taken the real machines for short of bandwidth or prone to stalls. They are short of processor: see [the roofline](#the-roofline).

## Who asks whom

Every node must receive one copy, so on average it sends one. A tree with k children costs k copies' time. These lost on paper:

| Design | Why not |
|---|---|
| One tree | Two children already take 2.3 s of a 1 Gbit/s link at 10% loss |
| A chain in order of address | One copy each, but 156 hops of about seven wake-ups, and a slow machine blocks the rest |
| A random swarm with digests | Each edge on a host fetches its own copy from other hosts, and all cities ask the logs for the last chunks at once |

I built a tree for each chunk: ask the nearest reader that outranks you, by a hash. It needs no digests and no agreement, since ranks rise along every chain.

| Simulated, 160 edges | Catch-up | Most that one node sent |
|---|---|---|
| Cities nearest by the XOR of their hashes | 5.4 s | 420 MB |
| Cities within 40 ms count as equal, and form a heap by rank. Requests between cities go twice | 4.7 s | 337 MB |
| Intakes are leaves, two feeders a city, and the pace below, with the caution that was dropped | 4.7 s | |

In the second, Europe's own intakes sent at their limit all along, so they now pass nothing on.

## The transport

The old one pushed, and kept state for each reader. In the new one only the reader has a window and timers, so tables and calls can use it too.
I did not try `quinn-proto` again. It [measured level](sifting-a-catch-up.md#the-transport), and a reader now has dozens of sources, each of which would need a handshake at 10% loss.
A table's download no longer resumes at another source. It begins again.

| What went wrong | Cure |
|---|---|
| On a link of 8 Mbit/s, a window sent at once queued behind itself and shrank to nothing: 25 s for 5 | Requests are spread over the round trip |
| At 80% loss, 7 to 9 s against 6 | Pieces that are lost again are sent 2, 4 and 8 times |
| A city's link of 6 Mbit/s was offered hundreds. Its queue already stood, so no window saw delay | Round trips are known from before, and the pace starts low and collapses on loss behind a queue |
| That pace then held slow edges to its floor: 21 s against 15 | It collapses only at 70% loss, not at 30%: 13.3 s, and 11.7 s with no pace. A higher floor did not help, nor did growing with caution |
| With an intake that no longer slowed after a heal, they took 19.8 s | It collapses only on a link that has never carried 4 MB/s in this download. So one that thins midway is not spared |
| At 0.9 Mbit/s no chunk was whole for 25 s, and a cache was emptied | Pieces count as progress |
| Five seconds after that link was mended, its edges had not caught up | The pace doubles after any round with no delay and no loss, however low it is |
| Readers gave up a slow source after 1 s, and took 1.7 copies from the logs | They wait 3 s, unless it is silent or behind them |

## Real machines

200 edges in six cities. Four-core virtual machines, whose traffic passes through a tunnel on their own cores. One run each, on several sets of machines, and all before frames were verified.

| Build | Edges to a machine | Most edges | The last | Miss `fast` |
|---|---|---|---|---|
| Release 0.2.0's carousel and sieves | 12 | 12 to 19 s | 20.3 s | 5 |
| The plain download, with one head | 12 | 14 to 24 s | Over 25 s | 200 |
| Cheaper, as below, with no pace | 12 | 17 s | Over 25 s, on a machine that lost 44% of its time | 200 |
| The same, slowing at 4 ms of delay | 12 | 22 s | 23.5 s | 45 |
| Two feeders, slowing at 8 ms | 12 | 13 to 19 s | 21.9 s | 50 |
| The same, at 24 ms | 12 | 13 to 17 s | 20.4 s | 200 |
| 8 ms, built with link-time optimisation as releases are, which the five above were not | 12 | | 17.4 s | 4 |
| The same | 6 or 7 | | 9.3 s | 0 |

I kept 8 ms, since `fast` is a promise and 8 s is a goal.

| Made cheaper | Gain |
|---|---|
| A Bloom filter before the gate's index | 16 to 21 million misses a second became 30 to 46, on a busy machine. Purges that all match fell from 4.5 to 3.3 |
| Only feeders spool every chunk | The spool's thread fell from 4.7% of a machine to 0.2%, or 2% where there is a feeder |
| Receive offload, and an emulator that sends long runs together | Not measured apart |

## The roofline

| Limit | For 12 million purges |
|---|---|
| A link: 115 MB with headers and loss, at the 850 Mbit/s allowed | 1.1 s, and 1.6 s for a feeder, which sends a copy and a half |
| Learning the goal, then the first chunk across the ocean and down two trees | About 1 s |
| One core of the rig: 90,000 datagrams in and 100,000 out, each authenticated, and each purge through the gate | 2.2 to 3 s, with the emulator and the tunnel |
| A machine of 12 edges, on which the push takes 40 to 50% | 12 to 16 s |

So on crowded machines the download is near the rig's limit, and little faster than sieves were. No one part is large: the gate is 13% of a machine, page faults 11%, the tunnel 10% and SHA-256 4%.
Sieves cannot come back as they were, since an edge now [verifies frames](../docs/operators/security.md) by their chain.

## Left

- The thread, the pace and the two passes through the gate are in [a later entry](a-thread-below-the-push.md).
- An intake could publish a filter of a long gap, for edges to test their own keys against. That is the one way that I see to send most edges fewer bytes.
