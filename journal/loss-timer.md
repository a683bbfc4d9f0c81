# One loss timer for repair

**Problem.** Repair had four triggers (a gap, a hint in each push, silence, a digest) and three dampers, each with its own timer, and 20 constants. No test missed most of them.

All figures are simulated on the measured world. Latencies are milliseconds over the floor. The trial is 9141fe4, which reads its variants from `K_` variables.

## The design

Every sign of a missing frame starts the same timer. A try waits for its source's round trip, or for the next source's if that is nearer, and the wait doubles at every second try.
A promised push that is overdue starts it too. One backoff doubles all waits and halves a window of bytes on order.

The timer belongs to the gap and takes the round trip of whichever source was asked. I did not build RFC 9002's count of timeouts for each peer. It needs a reply to every
request, and most pulls that go unanswered were sent to a parent that lacks the frame too.

240 servers, 3 s, seed 0. "Spells" is `lossy` with loss in bursts of 20 ms.

| Option | Spells: p95 / p99.9 | `lossy`: pulls | `burst`: p99.9, pulls |
|---|---|---|---|
| Four triggers and three dampers | 5.5 / 39.6 | 8,100 | 5.2, 28,800 |
| **One timer** | 5.7 / 35.4 | 5,300 | 5.4, 29,800 |
| Doubling at every try, as the RFC does | 5.8 / 40.5 | 5,400 | 4.9, 28,700 |
| Waiting for a far source although the next is near | 5.8 / 80.6 | 5,100 | 5.6, 30,300 |
| No tail-loss probe | 6.5 / 38.6 | 1,700 | 4.8, 30,200 |
| No hint of the newest frame | 5.5 / 37.3 | 5,400 | 4.6, 30,000 |

The hint made no difference in three more seeds of `burst`, or in `sparse`, and is gone. The probe stays: in 4 s of `peak-failure` on 500 servers, p99.9 was 81 with it and 101 without.
Pulling whatever a digest offers, even while the push flows, cost 30% more pulls. The budget for each asker and the check for stale pulls went, since the window bounds both.

## What backs it off

The first version counted duplicates, as the old damper did, and had a small window only once the [link was known to be choked](link-health.md). A script with 2.6 Mbit/s of purges on a link of 1.8
broke it. Lost replies are not duplicates, and too few answers came through to show the choke.

| Backoff | Repairs sent at that link, Mbit/s |
|---|---|
| On duplicates | 21 |
| On frames ordered in vain, for waits only | 7.3 |
| **The same, for the window too** | 1.2 |

**Wrong guess.** I sized the window by what a frame costs in memory, which is four times too much for small ones. A catch-up at 80% loss then took 5.5 s on average over eight seeds, against 4.7.

## Left

- The old damper was made for real processes on a saturated machine ([repair.md](repair.md)). The new one has not been timed there.
- In a burst half of all pulls race a parity that is on its way. A loss delay of 6 ms saves a third of them and costs 2 ms at p99.9. One of 0.5 ms doubles them and gains 0.5 ms at p95.
