# A lab that can see the push's limits

**Problem.** The simulator gave CPU away and took any load. `fast` left out every purge that met any cap or delay, at the server
or at its intake. So with Washington capped at 150 Mbit/s, p95 was 79 ms over the floor and the report said that no server
missed the promise. On real processes each node had its own copy of its city's link.

Everything below was measured on a 32-core virtual machine that other work kept at a load average of 35 to 260.

## What a datagram costs

`bench` reports each role's thread CPU time beside its counters. Six loads on 48 servers (`steady`, `lossy`, `burst`, `sparse`,
120,000/s in batches of 250, and 10,000 single requests a second) were run twice on a release build of ef9653e. That gave 40
rows, fitted by non-negative least squares on relative error.

| Fit | Turn | Datagram in | Datagram out | Byte | Request | Median error |
|---|---|---|---|---|---|---|
| All free | 36.5 µs | 9.9 µs | 2.3 µs | 0 | 4.4 µs | 6% |
| Bytes fixed (kept) | 36.8 µs | 8.9 µs | 2.0 µs | 1 ns | 5.1 µs | 7%, from -19 to +13% |
| The same, first runs only | 37.4 µs | 8.9 µs | 1.4 µs | 1 ns | 4.0 µs | 6% |
| The same, second runs only | 36.7 µs | 8.5 µs | 2.5 µs | 1 ns | 8.2 µs | 7% |

The free fit makes bytes cost nothing, because in a cluster they rise with datagrams. `datagram_cost catch-up --bytes 100`
against `--bytes 1200` separates them: 1.2 ns a byte to send and 0.7 to receive, as medians of three.

Datagrams in and out rise together too, so their sum is surer than its split. The bare loop (`datagram_cost fan-out`) took 6 to
11 µs for each datagram out and 10 to 15 µs for a wake-up with one datagram in. So a node that only fans out is probably
undercharged. The fit includes the emulator's work, and delivery on loopback.

The same fit for the rest of an intake's process mixed HTTP with disk syncs, and was dropped. The 27 µs for a request and 3 µs
for a purge are four cores divided by the throughput in `docs/performance.md`. The spread between machines is an assumption,
since only one kind of machine was at hand.

**Turns, not rates.** A cap on datagrams a second would have been simpler, but a turn costs four times a datagram, and a busy
thread takes many datagrams in one. So the simulator runs the real loop's shape: a socket buffer, 32 datagrams a turn, and the
nap after a request. A timer that is no longer wanted wakes nobody, as in the real loop.

## What `fast` excuses

For each span between changes of the faults, the plan finds the fastest path from each intake to each city, and
`docs/lab.md` gives the rules. A floor between 150 ms and 1 s excuses only the p95. A floor just under a limit excuses nothing,
although it leaves no room. The first draft kept the rule that a link under 20 Mbit/s is no route, which would have excused a
city at 10 Mbit/s under a load of 0.2.

In 200 seeds of `chaos`, 3 missed `fast` before and 11 after, and no safety check failed in either. Six of the new ones were read.
Each has a delay or a cap that used to excuse it, such as Europe at 1 Mbit/s under 100 purges a second.

## One link for a city's processes

A queue's whole state is the time at which it is next free. So a city's two queues are two atomics in a mapped file, and a killed
or frozen node holds no lock. A relay process for each city was ruled out for the reasons in [link-emulator.md](link-emulator.md).
The test of ten datagrams through two nodes fails when each has its own file. Cities that are spread over machines still have a
link on each.

## Today's figures

Simulated on the built-in world, seed 0, one run each, `--settle 2`. Before is ef9653e and after is 4f6bf7b. Two small changes to
the protocol lie between them as well.

| Scenario | Servers, seconds | p95 over the floor, ms: before, after | Servers that miss: before, after | Busiest sender, Mbit/s | Acknowledged |
|---|---|---|---|---|---|
| `lossy` | 400, 5 | 2.0, 2.3 | 0, 0 | 43 | all |
| `burst` | 400, 5 | 3.7, 4.1 | 0, 0 | 523 | all |
| `thin-hub` | 400, 5 | 78.7, 61.6 | 0, **139** | 707 | all |
| `slow-servers` | 400, 5 | 4.0, 4.1 | 9, 7 | 528 | all |
| `flood --rate 120000` | 400, 3 | after: 1,585 | 400 | 1,700 | 43% |
| `flood` | 200, 3 | after: 316 | 199 | 3,227 | **1.8%** |
| `overload` | 200, 6 | after: 2.6 | 0 | 1,792 | **0.3%** |
| `stretch` | 1,500 in 308 cities, 2 | after: 408 | 1,500 | 1,651 | all |

A sender's rate counts what it hands to its socket, so it can exceed the link's 1,000. `stretch` took 12 GB at that size, and was
not run on 20,000 servers.

- **Overload is a collapse, not a slowdown.** Limits are each intake's own, and a refused request goes to the next intake. So
  three publishers may be admitted at seven times their limit, and then almost nobody is acknowledged.
- **The first goals for `overload` were all met in that collapse.** Latency counts only acknowledged purges, and the other
  publishers' p95 rose by 0.7 ms. It now also has the goal that no check fails, which `accepts` breaks.
- **`flood` is twice the default `total_purges_per_s`**, so a better push alone will not meet it.
- **Holding a request back counts as latency.** A purge that is held for up to 1 s and then acknowledged counts against `fast`.
- **CPU matters less than expected below saturation.** It added 0.3 ms to `lossy`. Heads use 28% of a core there, intakes 46% and
  leaves 2.9%.

## Does it predict real processes?

Not shown. The aim is a p95 within 2 ms, and the machine was never quiet. These runs (seed 7) were not fitted to. Those on 32
servers had `nice -n -15`, which did not help.

| Scenario, servers | Simulated p95, ms | Real p95, ms | Machine busy | 1% of timers late by, ms |
|---|---|---|---|---|
| `sparse`, 32 | 120.7 | 121.4, 121.6, 121.6 | 96 to 100% | 3 to 4 |
| `regional-loss`, 32 | 121.7 | 123.9, 196.1, 132.4 | 92 to 96% | 12 to 77 |
| `lossy`, 32 | 121.8 | 129.8, 128.1, 131.6 | 93 to 100% | 28 to 48 |
| `burst-tokyo`, 32 | 142.7 | 198.5, 148.2, 155.1 | 91 to 99% | 19 to 96 |
| `lossy`, 100 | 121.9 | 129.1, 130.3 | 86 to 92% | 20 to 22 |
| `burst-tokyo`, 80 | 143.8 | 206.4, 225.6 | 96 to 98% | 55 to 142 |
| `thin-hub`, 120 | 173.1 | 1,242, 957 | 99% | 95 to 145 |

Only `sparse` is within 2 ms. The real processes waited for cores, which the simulator does not model, and starved heads took
more datagrams in each turn and used a seventh to a half of the predicted CPU. The quietest run of the fit (`steady`, 75% busy) had
a p95 of 110.6 ms against 109.7 simulated, with heads at 23% of a core against 29, intakes at 33 against 41 and leaves at 3.2
against 3.0. Both the fit and this comparison need repeating on an idle machine.
