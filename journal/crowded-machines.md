# Crowded machines in the simulator

On 4,000 real servers, 20 to a four-core machine, `burst` had 443 and 1,055 misses, and `long-split` collapsed the whole
world. The simulator gave each server a core, and showed neither. `crowded-burst`, `crowded-split` and `crowded-large` put
its servers on such machines, at [measured prices](counted-work.md). **The first and last fail as real machines do. The
world's collapse after a heal is not reproduced.**

## The model

| What | Why |
|---|---|
| 3.5 cores for 20 servers, or for 7 in the large world | The real machines had four, and about half a core went to other threads than the protocol's |
| One speed for all servers of a machine | It was drawn for each server, which evened out the slow machines |
| Moving packets takes cores from protocol threads too | It took them only from catch-up, but the real tunnels had ordinary priority |
| One machine in fifteen is frozen a fifth of the time, with no excuse | 6 to 22 of 200 lost over a tenth to a hypervisor. Their misses are counted apart, since no change to the product could remove them |

A machine holds one city's servers, so a small world with many cities is hardly crowded. Shrink the cities with the servers.

## Simulated, one run each

| Run | p95 / p99.9, ms | Miss, with those on stalled machines | Changes of role | Intake's thread | By the probe |
|---|---|---|---|---|---|
| `crowded-burst`, 400 servers in the brief's world, 3 s | 128 / 1,110 | 27 | 45 | 66% | 309 of 356 ms in sockets, two thirds of that at one server in London |
| The same, 142 servers of which 132 in Europe, two seeds | 142 / 446; 87 / 219 | 20; 7 | 23; 6 | 47; 61% | |
| `crowded-large`, 100 servers in 12 cities, 8 s | 750 / 3,392 | 73 | 105 | 89% | 344 ms in sockets |
| `crowded-split`, those 142 servers | 98 / 392 | 25 | 26 | 87% at its peak | Pulls 102 ms, sockets 71, catch-up 42 |

`crowded-split` took 23 s to catch up. But p95 outside Europe rose only from 94.6 to 95.3 ms, and `accepts` held.
None ran at full size. A run of `crowded-split` with 600 servers was stopped for want of cores.

## Real processes on pinned cores

There were 19 servers, 15 of them in Europe, and three intakes, at 41,100 purges a second with 10% loss. Europe was cut
off for 50 s. The harness, the intakes, Europe's servers and the others each had their own cores, of eight.

| Cores for Europe; for the intakes | p95 in Europe: before, in catch-up | Elsewhere: in the split, in catch-up | Catch-up, s | Miss |
|---|---|---|---|---|
| 3; 2 | 78, 117 | 21, 54 | 4.8 | 0 |
| 2; 2 | 298, 547 | 19, 47 | 11.6 | 15 |
| 1; 2 | 4,339, never | 19, 97 | Not in 16 s | 15 |
| 2; 1 | 1,011, 909 | 877, 832 | 8.5 | 19 |

With one core Europe collapses, and stays so: the kernel dropped 463,465 datagrams, `no-over-purge` failed as it had on
4,000 servers, and the intakes' busiest thread reached 54%, from 29%. With one core for the intakes, everyone is late and `accepts`
fails for 72%. But both were already failing before the split, so the heal did not cause it. `crowded-split` itself, with
50 real servers on eight cores, was starved by its own backlog's load from the start, and shows nothing.

The real collapse began from intakes that were 78 to 91% busy, feeding 90 cities, with 1,200 servers to catch up. These
intakes were under 30% busy. My guess is that it needs both that size and that margin, so the next trial is
`crowded-split` on 1,000 servers or more.
