# 4,000 real servers

`larkspur bench SCENARIO --world WORLD --parts ...` at commit 2ca752b: 4,000 edges and 7 intakes in 90 cities with measured
round trips, on 155 virtual machines (724 cores of AMD EPYC; 4 or 8 each). Traffic between machines passes through a
user-space tunnel, about 0.7 ms each way. Clocks were up to 81 s apart and were corrected to 0.7 ms at the median probe,
4.7 ms at the worst. One run each, seed 0. The simulator ran the same commit, `lossy` and `burst` for 10 s.

| Scenario | Real p50 / p95 / p99.9, ms | Simulated | Floor | Worst server's p95 | Servers missing the promise | Median and busiest machine |
|---|---|---|---|---|---|---|
| `lossy`, 20 s | 61.3 / 123.6 / 146.6 | 58.3 / 119.3 / 142.5 | 54.3 / 115.2 / 138.6 | 148.1 | 0 | 26%, 50% |
| `burst`, 10 s | 57.1 / 126.5 / 147.5 | 50.1 / 118.5 / 136.1 | 45.4 / 113.8 / 129.8 | 145.2 | 0 | 34%, 55% |
| `regional-loss` | 56.2 / 127.3 / 229.6 | 49.2 / 118.8 / 212.8 | the same | 143.4 | 0 | 32%, 56% |
| `peak-failure` | 57.6 / 127.1 / 179.5 | 50.7 / 119.3 / 145.6 | the same | 145.2 | 0 | 31%, 58% |

No check failed in these four. In `peak-failure` live servers' p99.9 was 305 ms in the worst 10 s, and none became
unconfirmed. In `regional-loss` p95 elsewhere did not rise. A second `burst`, at 926059e, gave 57.9 / 127.3 / 149.2.
`long-split` failed: see [catch-up-collapse.md](catch-up-collapse.md).

| Role, in `burst` | Protocol CPU, with the emulator and trace | Largest resident memory |
|---|---|---|
| Leaf | 2.4% of a core | 22 MiB |
| Relay | 12% | 19 MiB |
| Head | 31%, and 46% in the worst second | 23 MiB |
| Intake | 35%, and 49% in the worst second | 66 MiB |

## Again, with fan-out 8

At 34a39c7, on 169 machines with 680 cores, nearly all of four cores; [performance.md](../docs/performance.md) has the table. `burst`, `regional-loss` and `peak-failure` were level or up to 1.8 ms better at p95.
`lossy` was 2 ms worse, at 125.6, and 19 servers missed 150 ms by up to 1.9. The worst city was Brisbane, whose own machine was only 26% busy, so the time was lost on the way there. On the same machines 1,000 and 2,000 servers gave 123.6 and 124.1,
and no miss. The median machine was 35% busy against 26% before, and one lost 19% of its time to the hypervisor. I blame the fuller rig, but a fan-out of 8 also adds a hop in large cities, and one run cannot separate the two.

## Against the size of the fleet

`lossy`. Cost for each server falls as the fleet grows, because the heads become a smaller share of it.

| Servers | Machines | Real p95 | Simulated p95 | Datagrams/s for each server, real and simulated | Leaf CPU | Head CPU |
|---|---|---|---|---|---|---|
| 500 | 90 | 122.1 | 118.7 | 1,070; 1,126 | 2.1% | 23% |
| 4,000 | 155 | 123.6 | 119.3 | 527; 564 | 1.8% | 28% |

## Why real processes are slower than the simulator

In `lossy` the gap is 3 ms at the median and 4 at p95. City by city it grows with the number of hops, from 1.4 ms in Kansas
City to 5 ms in Sydney. The emulator adds a link's whole delay on top of the real 0.7 ms between machines, and each hop also
has to wake a process. That is the rig, and the simulator needs no mending for it.

Under `burst` the gap is 7 to 8 ms, and about 4 ms of it is the same in every city, Washington included. So it arises
before the push leaves Washington's intake. My first guess was the load generator, since arrival is dated from the
hand-off to its HTTP client. I added a measurement: the intake reads the first byte 0.2 ms later at the median and 0.5 ms
at p95, so that was wrong. What remains is the intake's own sending. Its one protocol thread is about half busy, and
so is its machine's one tunnel thread, whereas the simulator sends in no time. I did not separate those two. With 100 or 195 servers on 22 machines, Washington's
median is only 1.5 to 1.7 ms over the simulator's under the same burst. So the gap is not in reading requests, and comes with the number of cities fed or of servers on a machine.

## 500 servers on one machine

507 processes on the 32-core development machine, 10 s each, at a8d6ed5. No safety check failed.

| Scenario | Load average before | Busy | Real p50 / p95 / p99.9 | Simulated | Servers missing the promise |
|---|---|---|---|---|---|
| `steady` | 9 | 72% | 77.7 / 145.6 / 207.2 | 57.5 / 117.7 / 141.1 | 106 |
| `lossy` | 22 | 70% | 76.1 / 141.7 / 191.8 | 58.0 / 118.7 / 142.1 | 81 |
| `steady`, at 3a94bef | 41 | 91% | 97.8 / 178.8 / 308.0 | | 386 |

The same 500 servers on 90 machines had p95 122.1 ms, so this is the machine. The report said so for `steady` but not for
`lossy`, whose timers were 6.8 ms late at p99. I lowered its thresholds from 80% busy and 10 ms to 65% and 5 ms.

## What went wrong on the way

- Packing: [packing-processes-on-machines.md](packing-processes-on-machines.md).
- Runs of 1,000 and 2,000 servers were lost to my own script, which started them while some machines were still in the run before.
  The parts turned each other away, as they should. In the second series every machine took part in every run.
