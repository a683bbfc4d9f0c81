# Closing the loop from the push to admission

## The problem

Each intake admitted 250,000 purges a second, whatever the push could carry. A refused request goes to the next intake, so three publishers could be admitted at all seven. In `overload` that was a collapse:
0.3% of purges were acknowledged ([honest-lab.md](honest-lab.md)). The same limit refused half of `flood`. And a request over its rate waited up to 1 s before it left, which is a late purge.

All figures are simulated on the measured world, 150 servers, one run each, with 10% loss. "Others" is the p95 in ms of the publishers that do not flood, before and during the flood.

## Hold the reply, not the purge

A client that waits for its reply is paced just as well if the reply is late. So the purge now leaves at once. That also takes a second of dead time out of any control loop, since held requests would have gone on
leaving at the old rate. The price is that a client which does not wait can send its whole second of debt at once. So the intake has one more bucket, of 50 ms, and while that is overdrawn it refuses publishers that are far ahead of their rate.

## What to measure

| Signal | Verdict |
|---|---|
| The time to a receipt | Not built. It follows the slowest server, so one thin city would slow the world. |
| Loss | Not built. The design load has 10% of it. |
| Mean delay at each head | Not built. Jitter and repairs raise it with no queue. |
| **The least delay in 100 ms, over the path's own**, as CoDel and LEDBAT have it | Kept. It needs no agreement of clocks. |

## One loop or seven

`thin-fleet` gives every city 200 Mbit/s, and offers 300,000 a second, which the limits admit.

| Design | Others | Pooled p95 / p99.9 | Servers missing `fast` | Other failures |
|---|---|---|---|---|
| No loop, with the limit shared among intakes | 120 → 414 | 646 / 7,475 | 150 | `accepts`, `not-hiding` |
| A loop for each stream, cut by a fifth when a third of cities complain (b456637) | 120 → 139 | 202 / 773 | 136 | |
| **One estimate for the network, cut by 15 to 50% on the median city** | 120 → 126 | 139 / 434 | 21 | |
| The same, two more seeds | 120 → 124, 124 | 142 / 338, 139 / 320 | 54, 40 | |
| The same, with the push as it was at 5688fb3 | 122 → 125 | 138 / 245 | 10 | |

I expected seven loops to share as TCP flows do. But a flood spills from intake to intake, and each newcomer began with no estimate, so the overshoot came seven times. Now every head tells every intake.

## Wrong guesses

- **A third of cities as the threshold.** Asia is a quarter of them, and 30 ms of jitter there with one thin city elsewhere refused 1% of a 200,000/s load. The median does not.
- **The median of the reports is the median city.** Healthy cities fall silent when the load does, so one thin city that was still behind cut the estimate again and again. Silent cities now count as having no queue.
- **Intakes can share by the rates that they see.** With the last interval's rates, all seven filled the same lull, and took 680,000 a second under a limit of 600,000. Each rate now falls slowly.
- **A frame behind a gap is queueing.** Repairing half a second of lost frames then halved the allowance twice, and so did a region's return from a split. A gap now counts only after 2.5 s, and a head that is catching up reports nothing.

## When catch-up caused the queue

A test with 100,000 purges a second began to fail `accepts` 1.5 s after a heal. I first blamed the returning heads, whose gaps read as severe queues, but they fall silent within 300 ms.
A trace of the reports showed most other cities 20 to 35 ms late instead, while the intake was sending 840 Mbit/s. Its budget counts its own push, but not what its city's head sends on the same link.

| `catch_up_mbit_s`, and the root's | Seeds of five that refuse purges | Their catch-up, s | A dense split of 276 servers, two seeds |
|---|---|---|---|
| 850, 280 | 1 | 10.4 to 13.2 | 4.7 and 5.2 s |
| **780, 260** | 0 | 9.3 to 11.3 | 4.8 and 5.1 s |

The lower budget costs nothing measurable. It is a margin and no cure: catch-up does not hear the reports, so on a thinner link the publishers still give way first.

## The first second

Two cures for the overshoot were tried on 100 servers, one run each. Neither was kept.

| Design | Servers missing `fast` in `thin-fleet` | Share acknowledged | `flood` |
|---|---|---|---|
| Reports every 100 ms, 8 s and 12 s | 18 and 25 | 0.74 | Passes |
| Slow start: at most 100,000 a second, or a quarter above the present rate, 8 s | 0 | 0.76 | Fails `accepts`, and retries add 200 ms |
| Reports every 40 ms, acted on at once (d0c8ffc), 12 s | 18 | 0.53, or 0.66 with cuts 500 ms apart | Passes |

Quicker reports shortened the first second's tail, but the far cities still missed, and the cuts went deeper. Slow start works, by refusing a flood that the usual fleet can carry.

**A bunch is not a flood.** On a starved machine a publisher of 40,000 a second sent its requests in bunches, and was refused. Each bunch is over 50,000 a second for an interval and
queues, which I take to have cut the estimate to its floor. A cut now needs the mean rate of several intervals to be that high.

**`overload` acknowledges 0.51 of what is offered.** It takes the limit of 600,000 a second, which is 0.40, and then two more seconds of retries after the load has ended.

## Growing back after the first second

`a_fleet_with_thin_links_slows_only_its_heavy_publishers` wants a median within 20 ms of the floor, and had come to fail on most seeds. A trace showed why. Admission refuses a flood only after a second of its new share,
so the rate stayed above 250,000 a second for 300 ms after the first cut. Three more cuts took the estimate to its floor, and at 1.5% an interval it was still only 82,000 when the flood ended.
So the links idled, and the overshoot was a large part of all that was admitted.

These are that test's scenario on seeds 0 to 7 of one build, with the median over the floor in ms.

| Change | Mean | Range | Acknowledged, thousands |
|---|---|---|---|
| None | 23.7 | 15.3 to 31.2 | 830 |
| **Growth of 4%** | 18.1 | 13.1 to 22.2 | 1,216 |
| Growth of 3% | 19.3 | 13.7 to 23.2 | 1,049 |
| Heavy after a tenth of a second's share, which would refuse bunches again | 18.2 | 16.5 to 21.7 | 814 |
| The mildest cut leaves 0.6 | 21.2 | 16.7 to 28.5 | 819 |
| The deepest cut leaves 0.35 | 19.8 | 15.1 to 24.2 | 818 |
| A new flood's first cut is the deepest | 21.2 | 17.2 to 27.2 | 816 |
| Those two, and growth of 3% | 16.7 | 14.9 to 18.6 | 1,068 |
| Cut by the queue that its growth predicts | 21.8 | 19.5 to 27.2 | 825 |
| Cuts 600 ms apart | 26.5 | 16.3 to 41.0 | 818 |
| No cut until the last has taken effect | 23.0 | 14.2 to 38.5 | 972 |
| No cut while the queue shrinks | 23.3 | 15.2 to 31.2 | 818 |
| Growth of 15% up to 0.7 of the first cut | 26.4 | 15.6 to 37.2 | 1,008 |

I first chose the best median, and the test failed on its other demand, which my runs had not read. With cuts to 0.35, up to three requests of light publishers took over 400 ms, on two or three seeds at each rate of growth. I did not find why.
Growth of 4% alone had none on eight seeds of a later build, and a mean of 17.3 against 21.8. Seven of those seeds are within the limit, where two were. On seeds 8 to 15, which had no part in the choice, the mean is 15.7 against 20.0.

**The price** is a longer queue at each probe. In a flood of 20 s, on four seeds, the median over the floor is 17.4 ms against 14.0, with the same p95 and 18% more purges acknowledged.
The 150-server figures above are from before this change.

## What is left

- The first second of a flood on a thin fleet fills its queues before any report is back, and that is when servers miss. Starting low would cure it, but then `flood` would be refused for its first seconds.
- A publisher's own limit is still each intake's, so one that retries elsewhere gets a multiple of it while there is room.
- The network is never held below 50,000 a second, even if it cannot carry that.
- Only heads report. Slow relays lose their roles instead.
