# Larkspur beside NATS on lossy links

The goal: at 10% loss, p95 and p99.9 at most a quarter of those of NATS with BBR. It also tests the premise of the
whole design, that TCP cannot do this job.

## Set-up

Sixteen virtual machines (AMD EPYC, Linux 7.3): three of 4 cores in each of five cities, and one of 2 cores that keeps
the time. Delay and loss were applied outside the machines, with an MTU of 1,500 and our own emulator off. Round trips
are 103 to 283 ms (`benchmarks/nats/world`). The load was `steady`: 3,000 purges/s for 20 s from all five cities, to
40 edges or subscribers, which is 2.4 million pairs a run. Larkspur was at 8c10ba9. NATS was Debian's 2.9.10.

Three choices favour NATS:

- Loss is only between cities. Inside one it would add TCP's timeouts to hops that take a millisecond.
- No detour between these cities is faster than the direct path, so our routing gains no time.
- It saves nothing and authenticates nothing, and its subscribers do nothing with a message.

## Result

In ms. The floor is p50 72.5, p95 126.0, p99.9 141.5. Every run delivered 100%. The clock error was at most 3.4 ms
between any two machines, which is how a p50 can lie 0.1 ms below the floor.

| Loss | System | p50 | p95 | p99.9 | Worst server's p95 |
|---|---|---|---|---|---|
| 0% | Larkspur | 73.5, 73.5, 73.5 | 129.4, 129.6, 129.5 | 146.3, 146.4, 146.3 | 144.7, 144.8, 144.9 |
| 0% | NATS, gateways | 72.4, 72.4, 73.0 | 141.8, 141.4, 142.0 | 401, 400, 393 | 142.5, 142.5, 142.5 |
| 10% | Larkspur | 73.6, 73.5, 73.5 | 130.0, 130.1, 130.0 | 147.8, 147.8, 147.7 | 144.9, 145.0, 144.8 |
| 10% | NATS, gateways | 218, 221, 217 | 630, 605, 602 | 1,219, 1,027, 1,232 | 890, 773, 808 |
| 10% | NATS, one mesh (one run) | 218 | 643 | 1,251 | 954 |

At 10% loss our p95 is 0.21 to 0.22 of NATS's and our p99.9 is 0.12 to 0.14, so the goal is met. The floor alone is
0.21 of its p95, so no system could do much better on that ratio. In Larkspur's first lossy run the median machine was
16% busy and the busiest 39%. No check had a violation; `saved` and `catch-up` had nothing to judge.

Loss costs us 0.6 ms at p95 and NATS about 470 ms. A lost segment holds up everything behind it for a round trip or
more, and with hundreds of segments a second one is nearly always outstanding: even the median triples.

Without loss NATS is quicker by 1 ms at the median and by 2 ms on the worst server, which is about what our batching costs.

## What was tried for NATS

- **Gateways against one mesh.** Its [documentation](https://docs.nats.io/learn/topologies/super-clusters.md) advises a
  super-cluster across regions. A mesh has a connection for each pair of machines, but each still carries a publisher's
  whole stream, so it blocks just as often. It was no better, and the three runs use gateways.
- **A warmer start.** The first run without loss had p95 133.8 and p99.9 369, and I guessed that the warm-up, at a fixed
  rate below Washington's, had left TCP's window too small. Warming up at the load's own rate did not help: those are the
  runs above, and their p95 is 8 ms worse. The timeline shows why the guess was wrong. The first five seconds have
  p99.9 143, and then spikes of 440 to 470 ms come every 5 to 7 s. That fits BBR shrinking its window to measure the
  round trip, though I did not confirm it. Cubic might well do better without loss; it was not run.
- Not tried: a newer NATS, JetStream, or sending each message twice on separate connections.

## Clocks

Probing the timekeeper across a 283 ms link would bound the error only to 140 ms. So it sits on links with no delay or
loss and runs no node, which is why `--parts` learnt to name cities.
