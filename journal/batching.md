# Batching

**Problem.** Every datagram costs its receiver about 35 µs, and every wait costs latency on each hop.

Simulated `lossy`, 4,000 servers, 3 s, seed 11, fan-out 16, at 2c66c01. The floor is 115.2 / 138.6. "Adaptive" sends at once on an idle link, and otherwise keeps the spacing.

| Spacing of frames, between cities, in a city | p95 | p99.9 | Datagrams/s for each server | Busiest head | Busiest intake |
|---|---|---|---|---|---|
| Adaptive 1, 1, 2 ms (the baseline, c3445d8) | 118.1 | 141.2 | 666 | 50,100 | 46,200 |
| **Adaptive 2, 2, 2** | 119.2 | 142.5 | 604 | 34,700 | 33,900 |
| Adaptive 2, 2, 2.5 | 119.7 | 142.7 | 524 | 33,000 | 33,800 |
| Adaptive 2, 2, 4 | 120.9 | 144.2 | 388 | 30,600 | 33,900 |
| Adaptive 4, 4, 4 | 123.8 | 148.0 | 349 | 19,500 | 21,100 |
| Fixed tick 2, 2, 2 | 127.7 | 152.7 | 492 | 21,700 | 13,900 |

A fixed tick waits on every hop even when the link is idle: in `sparse` it gave 122.1 against 116.3 for the same datagrams. (In `burst` it gave 195 ms. That is far more than its waits explain, so I suspect my trial's code and do not count it.)

I gave up 1.1 ms against the baseline on purpose. A real head spends about 20 µs on a send, so 50,000 a second is a whole core, and the simulator does not charge for CPU. In a city, 2 ms is also the longest tick at which a burst's
fresh frames and most of their repeats share one datagram.

**Wrong guess.** Batching at the intake does little by itself. With seven streams at 430 purges a second each, 2 ms frames hold barely one purge. What saves datagrams is merging streams on each link.

## Large frames do not wait

The wider spacing cost most in bursts, where every link is always busy: through Frankfurt the p95 was 7.4 ms over the floor, against a goal of 8. But a burst's frames are already
2 ms apart, so making them wait merges nothing. Between cities, a frame of 256 bytes or more now leaves at once. Over 2 s, seed 12:

| Scenario | p95 before | p95 after | Busiest head's datagrams/s |
|---|---|---|---|
| `burst-frankfurt` | 124.6 | 123.5 | 34,300 → 35,200 |
| `burst-tokyo` | 134.8 | 132.8 | 32,700 → 33,200 |
| `stretch`, 1,000 servers | 121.3 | 119.8 | 83,600 → 86,200 |
