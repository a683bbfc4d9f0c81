# Jitter passed for a thin link

**Found** by a model tester of delivery. In a burst with 5 ms of jitter, 40 real servers had a p95 of 145 to 470 ms.

**Cause.** A feeder measures its link by how far a train of datagrams is spread. Jitter spreads one too, and the test for evenness allowed each gap 1.2 ms, since cars were timed when a busy thread read them.
So `--watch` showed links of 1 Gbit/s at about 22 Mbit/s. Parents then gave up second ways, sums and children. A thinner link gets shorter trains, which jitter spreads just as far, so the estimate could fall further.

**Fix.** Cars are timed by the kernel, when they reach the machine. A train counts only if its gaps are within a factor of two and 64 µs, or if its four shortest are alike. A link makes that happen even behind jitter.

| Option | Why not |
|---|---|
| Number the cars, and drop a shuffled train | Jitter before a thin link shuffles them too, and jitter from queues keeps their order |
| A second train of tiny cars, to measure the jitter | It needs a new message, and many trains to compare two random spreads |
| Believe a train only once a queue is seen | A thin link would overflow at the start of every burst |

The tester guessed that reordering was taken for loss. It is not: a late packet makes up for the gap that it left.

Simulated bursts on 40 servers, seed 1, with the worst server's p95 / p99.9 in ms:

| Jitter, ms | Loss | Before | After |
|---|---|---|---|
| 1 | 10% | | 141 / 146 |
| 5 | 10% | 144 / 405 | 144 / 149 |
| 10 | 10% | 174 / 989 | 147 / 153 |
| 20 | None | | **151** / 156 |
| 20 | 10% | | **153** / 159 |

No link was taken for thin afterwards. At 20 ms two servers still miss, where the jitter's mean alone takes nearly all the time that the farthest city has to spare.

**Cost.** The kernel notes the time of every datagram. A network card that gathers datagrams for much over 64 µs can hide a link of over about 20 Mbit/s from trains, so that only its overflow shows it. That was not tried on real cards.

**Tests.** `a_burst_is_on_time_with_jitter_…` in the simulator, in whose three runs 21 to 40 of 40 servers missed before, and the tests in `train.rs`, which also have jitter that keeps the order.

**On real processes.** The tester's burst on 40 servers ran in turn on 0.5.0 and at 3f9425f9. Its p95 was 278, 143 and 314 ms before, with 24, 2 and 28 servers late. It was 133, 141 and 135 ms after, with 0, 2 and 0 late. The host starved both second runs.
