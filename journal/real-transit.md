# What the machines add, and taking it off

**Problem.** On 4,000 real servers `lossy` was 4 ms over the simulator at p95, and the far cities missed the promise by about that much.
The emulator added each link's whole delay to the real time between machines. The clock error, 3 to 8 ms, was as large as the margin being measured.

Unless said, runs had 572 servers in 19 cities of the built-in world, seven of them far and full-size, on 34 virtual machines with 134 cores, for 8 s.
Traffic passed through a user-space tunnel. Each figure is one run.

## Subtracting the transit

| Way | Leaves on each hop | Verdict |
|---|---|---|
| Take off a fixed, measured time | The variation, and quick datagrams are early | Ruled out: it can beat the floor |
| Stamp by each clock's provable bound | A round trip to part 0, about 2 ms | Ruled out: worse than the 1 ms that it removes |
| Take off only the excess over a pair's quickest datagram | Most of the 1 ms | Ruled out |
| **Stamp on the timeline that the measure uses** | Only what exceeds the link's delay | Built |

An error in a machine's offset then moves its datagrams and its trace alike, so it cancels along a path and at both ends. The offsets are therefore fixed as they are used,
and no longer improved in hindsight. Sending is the node's own work, so a datagram is stamped as its batch leaves, plus the simulator's cost for those before it.

| `lossy` | p50 / p95 / p99.9 | Worst server's p95 | Servers that miss |
|---|---|---|---|
| Floor | 79.5 / 135.0 / 143.3 | | |
| Simulated | 88.1 / 138.4 / 149.0 | | |
| Real, transit added | 91.7 / 142.0 / 153.6 | 151.0 | 17 |
| Real, transit absorbed | 90.7 / 140.5 / 151.7 | 148.5 | 0 |

## What is left

| Mean for each datagram, ms | `lossy` | `burst` | `lossy`, on machines with more stolen time |
|---|---|---|---|
| Between cities: transit, and unabsorbed | 0.93, 0.00 | 1.16, 0.00 | 1.50, 0.00 |
| Inside a city, across machines: the same | 1.09, 0.90 | 1.48, 1.25 | 1.50, 1.31 |
| Receiver's waking | 0.14 | 0.25 | 0.22 |
| Sender's lateness, for a peer on its machine | 0.12 | 0.18 | 0.16 |

That accounts for `lossy` city by city. Perth, Santiago and Buenos Aires each had one machine, and were 0.6 to 0.9 ms over the simulator at p95: five or six wake-ups.
São Paulo, Sydney and Johannesburg were split, and 1.5 to 2.2 over: one or two crossings more. Singapore was 4.8 over, on machines that lost 17 to 20% of their time to the hypervisor.

In `burst` the medians were 0.5 to 4.5 ms over the simulator, as those parts would suggest. The cities' p95 was 2 to 12 over. There it lies among repaired and second copies, and I did not account for it in full.

**Stolen time matters more than anything that I changed.** The first machines gave 5.5 ms over the floor. Four later sets gave 6.2 to 10.5, with up to 39% stolen on four cores and 71% on eight.
It moves between machines within minutes, though some stay bad.

## Clocks

The old bound was half the quickest round trip in the worst 2 s of any machine, start-up included. Now each direction keeps its own tightest bound, which widens by 200 parts in a million, and only the plan's time counts.
On the same machines 0.1.0 reported 9.3 ms, and this 2.9 to 4.1. It was 2.3 to 6.6 over all runs. It cannot go below the tunnel's round trip of about 2 ms, but now only loosens the checks.

## Tried and dropped

- **Beats out of step.** Processes on one machine share a clock, so all wake on the same 4 ms beat. Giving each a phase changed nothing: p95 was 140.5 against 140.8, and 134.0 against 133.4 in `burst`. It was not committed.
- **Each relay beside its children** (d9662a3). Edges started in the order that makes a machine's edges one branch of the tree. Datagrams across machines fell by 40% inside cities, but p95 was worse in five of six pairs, by 0.4 to 2.3 ms.
- **More machines.** With 40 for the edges in place of 26, Buenos Aires no longer fitted on one, and went from 1.2 over the simulator to 3.7. `burst` was no better than on the first machines.

## The size of a machine

177 servers in 12 cities, on 64 cores besides the intakes'. The simulator's p95 was 144.5 in `lossy` and 143.9 in `burst`.

| Cores in each | `lossy`: p95, and servers that miss | `burst` | Busiest machine in `burst` |
|---|---|---|---|
| 1 | 148.4, 66 | 160.7, 105 | 86% |
| 2 | 147.2, 0 | 145.4, 7 | 57% |
| 4 | 146.1, 0 | 145.0, 0 | 62% |

A head alone kept one core up to 79% busy in `lossy`, where its own process took 10% on average. So I gave heads two cores, and ran 1,069 servers on 268 machines, 240 of them with one core.
`lossy` was 9.7 over the simulator, with 110 misses. In `burst` machines with relays were up to 98% busy, and p99.9 was 2.6 s. One-core machines cannot judge the promise.

The harness itself completed a run of 1,000 parts on loopback. When a machine was cut off in mid-run, all stopped 40 s later and part 0 named it.

## Catch-up is not short of bandwidth

I had blamed the tunnels for 16.5 s. `benchmarks/catch-up/dense.toml` on 276 European servers in four cities, 13 to a machine, shows otherwise. The simulator took 5.0 s.

| Seconds to catch up | Lisbon | London | Madrid | Frankfurt | A prompt datagram's wait at p95, ms |
|---|---|---|---|---|---|
| 50bd974, a million keys in each cache | 8.1 | 8.2 | 12.3 | 10.7 | 18 |
| The same, a thousand keys | 4.6 | 6.2 | 10.6 | 7.0 | 2.9 |
| c756c16, a million keys, on worse machines | 4.4 | 8.1 | 5.4 | 17.3 | 10 |
| A later build, with a trial of going round a slow first relay | 6.6 | 6.8 | 9.2 | 28.3 | 46 |

Machines sent up to 918 Mbit/s, and lost at most 0.2% in the first three runs. Heads were then done in about 5 s, and the rest of the time passed inside the cities. Full gates cost 2 to 4 s, in long turns of the protocol thread.
Madrid in the second run and Frankfurt in the third had one slow machine, which held up the edges behind it. In the fourth Frankfurt's machines were sound, but its members sent twice the bytes, and its head changed again and again. I did not find why.
In the third a fresh purge took 1.9 s in London just as its catch-up ended, which resembles Lisbon's 3.8 s on 4,000 servers. The report's `incidents` now keeps such moments.
