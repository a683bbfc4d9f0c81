# The figures of 0.2.0

These describe the push with one head for each city, and catch-up by a carousel. [performance.md](../docs/performance.md) has today's, and defines `W` and the triples.
The checker of that time had [blind spots](a-checker-that-hides-nothing.md), and with `--settle 1` some checks examined nothing.

## Simulated, 4,000 servers

`larkspur sim SCENARIO --world W --seed 2047 --seconds T --settle 1`, at c2c0207, one run each. The simulator charges for CPU time, and its machines are uneven.
On one machine, real p95 has been [within 1 ms of it](wake-ups.md#the-simulators-costs). On 168 crowded ones it was 3.4 ms above in `lossy`. The worst server's figures leave out the purges that `fast` excuses.

| Scenario | T | Latency | Floor | Worst server's p95 / p99.9 | Datagrams/s for each server | Bytes for each purge and server | Busiest sender, Mbit/s |
|---|---|---|---|---|---|---|---|
| `steady` | 5 | 62.7 / 118.2 / 139.7 | 54.3 / 115.2 / 138.6 | 139.8 / 142.5 | 313 | 51.3 | 26 |
| `lossy` | 10 | 64.1 / 119.2 / 140.1 | 54.3 / 114.8 / 138.6 | 140.3 / 149.2 | 284 | 47.4 | 28 |
| `sparse` | 120 | 56.3 / 117.3 / 142.1 | 54.3 / 115.2 / 138.6 | 141.4 / 194.1 | 164 | 818 | 6 |
| `burst` | 10 | 51.1 / 115.9 / 135.3 | 45.4 / 113.8 / 129.8 | 129.6 / 220.0 | 862 | 14.7 | 61 |
| `thin-hub` | 5 | 51.6 / 116.2 / 137.8 | The same | 131.4 / 264.0 | 869 | 14.6 | 61 |
| `regional-loss` | 15 | 49.2 / 116.3 / 167.5 | The same | 128.2 / 161.8 | 831 | 15.3 | 79 |
| `peak-failure` | 30 | 51.6 / 117.0 / 138.1 | The same | 130.3 / 252.8 | 820 | 13.9 | 129 |
| `slow-servers` | 10 | 51.1 / 116.0 / 138.0 | The same | 146.4 / 555.2 | 872 | 14.7 | 72 |
| `rolling-restart` | 32 | 50.7 / 116.0 / 135.0 | The same | 129.7 / 183.8 | 883 | 14.9 | 169 |
| `burst-frankfurt` | 4 | 61.8 / 122.1 / 139.0 | 55.4 / 117.3 / 133.0 | 137.7 / 242.4 | 888 | 14.8 | 64 |
| `burst-tokyo` | 4 | 78.9 / 131.6 / 144.8 | 73.2 / 129.8 / 138.6 | 143.2 / 230.4 | 926 | 15.5 | 61 |
| `flood`, 1,000 servers | 4 | 51.4 / 117.9 / 132.5 | 44.5 / 113.8 / 125.2 | 130.4 / 224.8 | 5,463 | 11.4 | 440 |
| `overload`, 1,000 servers | 12 | 67.5 / 122.7 / 149.3 | 59.7 / 115.9 / 138.6 | 143.6 / 224.0 | 4,090 | 9.8 | 590 |
| `stretch`, 20,000 servers in 330 cities | 2 | 58.7 / 118.0 / 141.3 | 51.9 / 113.1 / 136.7 | 140.8 / 224.0 | 3,367 | 12.5 | 211 |
| `lossy` on the built-in world | 5 | 74.2 / 122.1 / 145.5 | 60.4 / 115.6 / 143.3 | 146.1 / 157.6 | 267 | 44.2 | 27 |

No check failed, and no server missed the speed promise. In `lossy`, acknowledgement takes 165 at p95, and the largest datagram with a digest is 476 bytes.
In `regional-loss` the p95 elsewhere does not move, and Asia receives 0.95 times its usual bytes at 8% loss. In `peak-failure` the worst 10 s have a p99.9 of 157. With a dead server, receipts wait for its lease by design.
In `rolling-restart` intakes restart too, and receipts take 896 at p99.9. In `flood` every one of 500,000 purges a second is acknowledged. In `overload` half of the purges are, and the other publishers' p95 does not rise.
[The journal](calm-gossip.md) compares the costs of `stretch` with those of 2,000 servers.

| Goal that is missed | Measured |
|---|---|
| `lossy`: p95 within 3 of the floor, and 250 datagrams/s | 4.5 and 284. [They exclude each other](spending-slack.md). `steady` has 3.0 and 313 |
| `sparse`: p95 within 1.7 of the floor | 2.1 |
| `burst`: p95 within 4 of the floor, and no node sends over 60 Mbit/s | 4.9 through Frankfurt; 61 to 64 |
| `slow-servers`: no healthy server misses | On 104 servers with a slow head, [one did in two seeds of 30](going-round-a-slow-head.md) |
| `thin-fleet`: no server misses | 18 to 25 of 100 do, [in the flood's first second](back-pressure.md#the-first-second) |
| `long-split`: all caught up within 5 s | 6.3 s, at c756c16 with a million keys in each European cache. No check failed, p95 elsewhere rose by 0.4, and purge state reached 41 MiB |

### Chaos

Seeds in which a check failed, of `larkspur sim chaos --seeds A..B` with assertions on. The goals are none for safety, and ten in 5,000 for the rest.

| Seeds | A stale read | `no-over-purge` | `fast` | `in-force` | `receipt-time` | `accepts` | `not-hiding` | `accepts-in-split` | `catch-up` |
|---|---|---|---|---|---|---|---|---|---|
| 720000..725000, at 5ca372e | 0 | **3** | 215 | 16 | 12 | 11 | 6 | 2 | 2 |
| 730000..734000, at 91b835a | **1** | **2** | 167 | 16 | 7 | 14 | 3 | 3 | 1 |

The four unsafe seeds are mended since, and their faults are pinned in `lab/sim/tests/pinned`.
In the two sweeps, [erring clocks](../lab/scenario/README.md#what-erring-clocks-excuse) also excused 2,790 of 57 million reads in `bounded-staleness`, and 78 of 30 million in `never-lost`.
[The journal](slow-moments-in-chaos.md#what-is-left-of-fast) sorts the misses of `fast` by cause. The checks have changed since 0.1.0, so its counts do not compare.

## Real processes, 4,000 servers

`larkspur bench SCENARIO --servers 4000 --seed 2041 --parts ...` on the built-in world, at a05933e, with emulated links, one run each. Of 192 four-core machines, those that had lost the most time to the hypervisor
sat out, which left 168, and 181 for `long-split`. Traffic between them passed through a user-space tunnel on their own cores. [That time counts towards a link's delay](../docs/developers/bench.md), but adds 1.3 to 3.6 ms to a hop inside a city.
Clock error was 3.7 to 4.8 at the worst. Every check that applies examined something, and only `fast` failed.

| Scenario | Latency | Floor | Servers missing `fast` | Datagrams/s for each server | CPU of a leaf / head / intake, % | Median / busiest machine | Most time stolen from a machine |
|---|---|---|---|---|---|---|---|
| `lossy` | 77.3 / 125.5 / 150.0 | 60.4 / 115.6 / 143.3 | 21 | 228 | 1.7 / 16 / 32 | 30% / 75% | 30% |
| `burst` | 67.9 / 130.3 / 225.6 | 51.5 / 119.1 / 142.2 | 72 | 780 | 3.5 / 19 / 37 | 54% / 85% | 36% |
| `peak-failure` | 68.4 / 129.8 / 180.1 | The same | 33 | 740 | 3.5 / 20 / 41 | 51% / 83% | 48% |
| `long-split --cached-keys 1000000` | 73.1 / 131.7 / 518.4 | 59.8 / 120.4 / 142.2 | 295 | 631 | | 36% / 86% | 67% |

**Missed:**

- `lossy` is 10 over the floor at p95, against a goal of 6. The simulator is 6.6 over in this world.
- In the first three, the cities with a p95 near or over 150 were Santiago, Querétaro and Perth. The first two each had 30 or more edges on one starved machine.
- In `long-split` the last edge caught up in 28 s, and the median one in 19, against a goal of 10. No edge took the last resort. [Most of Europe waited for the same late chunks](four-thousand-processes.md#with-transit-absorbed).
- Such machines held 40,000 purges a second at c52153e, and not 150,000.

[The journal](four-thousand-processes.md) has the earlier runs, and those of 0.1.0.

### `long-split` on smaller fleets

`larkspur bench benchmarks/catch-up/dense.toml --cached-keys 1000000` gathers the same backlog in a minute. With 276 European edges on 34 four-core machines, it took 9.1 s on one set of machines and 12.5 s on another.
No server missed `fast`. [The journal](one-look-for-eight.md) has those runs.
