# Seconds of delay after a long split

**Problem.** On 4,000 real servers, Lisbon had a p99.9 of 3.8 s after the heal in `long-split`. Simulated splits at a low rate had not shown it.

It appeared once the simulated heal had both a burst and little room: Europe cut off for 66 s, 38,000 purges a second from 10 s before the heal, 60 Mbit/s for each European city, and 10% loss. The real machines' tunnels were a limit too.
I have no trace of the real run, so this is a way to get such a tail, and no proof that it was Lisbon's.

**Cause.** No city went unfed, which was my first guess. Single frames were lost as usual, and their repair starved. The first push after the heal showed every node a gap in each stream, and it pulled up to 1,024 frames of each from parents that had been cut off too.
Those orders filled its window and brought nothing, so its backoff stayed at the limit: a window of 12 KiB, and waits 16 times as long. A frame that was still missing after a second was left to catch-up, which explains a tail as long as the catch-up.

| Rule, on 64 servers | The worst server's p99.9 in seeds 0, 1 and 2, ms |
|---|---|
| Before | 3,366, 1,226, 1,862 |
| A push that shows a gap of over 1,024 frames starts no pull | 1,302, 1,549, 3,034 |
| **Nor one of over 64. Such a gap gets half the window, and is answered newest first** (6aef8d4) | 550, 702, 491 |
| The same, with the whole window, and asked only of its holder | 1,088, 744, 3,008 |
| The same as the chosen rule but oldest first, and asked only of its holder | 2,797, 763, 680 |
| The same as the chosen rule, and asked only of its holder | 606, 474, 432 |

The last is within the noise of the chosen one, and is one rule more. In these runs of 5 s after the heal, most European servers still miss the p95: the first 0.3 s of purges wait for a subscription, and catch-up fills their links.
