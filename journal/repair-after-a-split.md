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

## Two tests that the change tipped over

The new rule moved which datagrams two scripted tests lose, and both then missed their limits. Their limits were eased at first. That was wrong: each had shown a real weakness, and both limits are back.

**A catch-up at 80% loss** ended with a few pieces that each got one try in a round trip. A probe is now always eight datagrams, and repeats the last pieces to fill them.

| 20 draws, limit 6 s | The test's draw | Least | Most |
|---|---|---|---|
| Each piece once in a probe | 6.1 | 3.9 | 6.6 |
| **A full probe** | 5.2 | 3.6 | 5.2 |

**A new city of 16 that reads a table of 4 MiB** queued at its busiest edge, since a member hears digests only from its head and its parents.

| 20 draws, limit 10 copies from the busiest edge | The test's draw | Most | Seconds until all serve |
|---|---|---|---|
| Only nodes that have offered the table are asked | 10.03 | 10.03 | 1.8 to 2.2 |
| The same, and a source takes two readers, not three | 8.89 | 8.90 | 2.0 to 3.1 |
| **A member that gets no reply tries another member** | 6.67 | 6.70 | 1.4 to 1.9 |
