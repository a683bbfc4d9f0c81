# A stream that runs dry

**Problem.** In [`large`](the-large-world.md), 40 of 120 servers missed when the Atlantic cables were cut in the burst. The report's list of late purges showed all of Europe late for 0.5 to 0.6 s, and 5% of a run's purges is 0.4 s of the burst.
A parent counted as silent after 250 ms. Its route was then withdrawn hop by hop, and each site tried neighbours whose routes were about to be withdrawn too.

## The design

The frames themselves show a cut, to every site behind it at the same moment. `overlay/flow.rs` counts each stream's frames in each tick. Once eleven have failed to come, which is two ticks for a busy stream, the site asks all its peers.
It takes the best one that is not dry itself **and whose digest shows frames that the site lacks**. The old parent stays subscribed, so the old tree carries frames again as soon as its top is fed.

Everybody then finds the same few gateways. A parent therefore hands out its link in order of seniority, and sends nothing to those who do not fit. Their tolls move them on.

When one lost peer answers again, all the lost ones are asked, and their old round trips are forgotten.

| Option | Verdict |
|---|---|
| A shorter wait before a parent counts as silent | Not built. Every stall would move routes, and the withdrawals would still go hop by hop |
| A spare tree along other cables | Not built. Nodes do not know which paths share a cable, and the far way round is too slow for p95 anyway |
| Subscribing to several peers unasked | Not built. It saves a round trip, but each that has the stream sends 45 Mbit/s |

## What it gains

Simulated, `large --servers 120 --cities 30 --seconds 10 --seed 2`, one run each. The second also has the first version of [one estimate of a link](one-estimate-of-a-link.md), but none of these sites is thin.

| | Before | After |
|---|---|---|
| Servers that miss | 40 | 1, on a thin link |
| Purges that were late in Istanbul; in Riyadh | 8.0%; 7.9% | 2.4%; 2.4% |
| For how long | 0.5 to 0.6 s | 0.2 s |

What is left is two ticks and two round trips to the gateway: one to ask, and one to subscribe.

## Wrong guesses

- **That a peer's word would do.** At first a site took any peer that did not call itself dry. But a stream that pauses at its intake runs dry everywhere, and stray frames end the drought at some sites before others.
  When the load ended there were 5,700 changes of route in 2 s. Having sites call themselves dry sooner, and for longer, changed nothing. Demanding the frames did: in a pause nobody has any.
- **That the least of three round trips is safe.** After a path has grown, a peer that is seldom asked looks as near as it was, until it is the parent. An offer now stands only if the newest answer bears it out. This was not measured alone.

A stream with under about 15 frames a second never runs dry. A cut is then found by unanswered asks, as before.
