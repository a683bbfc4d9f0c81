# Fewer wake-ups

Partly replaced by [Two ways to every server](two-ways.md): the spacings and twins of step 3.

**Problem.** `bench lossy --servers 160` took 85% of the processor time that 0.1.0 did, against a goal of a third. A server received 429 datagrams a second, against 250,
and `flood` was 362 ms over its floor. `perf` put a fifth of the protocol threads' time in going to sleep and a tenth in waking others, and found no hot function of ours.
Heads took half of the time, intakes over a quarter and leaves a fifth.

Sent to each node in a second, in simulated `lossy` on 4,000 servers at ade1563:

| To | Pushes | Asks and answers | Pulls and repairs | Probes of the MTU | Reports |
|---|---|---|---|---|---|
| A server, inside its city | 312 | 57 | 26 | 11 | |
| A head | 2,727 | 745 | 0 | 4 | |
| An intake | 2,283 | 1,375 | 3 | 0 | 1,638 |

## Step 1: datagrams that wake nobody

A head woke 4,550 times a second: for each datagram, once more in the emulator, and for each link's timer. Batching in the sender cannot mend that, since a head has a
dozen parents. Making the thread deaf for a while, as a network card's driver does, would delay urgent frames on every hop, and a second port would break firewalls.

So two sockets share the one port, and a four-step BPF program sorts by the first byte. A busy thread leaves the second out of its `ppoll` until the next multiple of 4 ms, and
the protocol's timers keep to the same beat. The emulator sends long-delayed datagrams down that lane too, and dates them by the kernel's stamp. Asks stay prompt, because
a wait of 0 to 4 ms in a round trip would keep the plan changing. Heads fell to 1,840 wake-ups (345ac32).

## Step 2: the intakes' syncs

Intakes committed as fast as the disk allowed, and voted three times for each commit. An acknowledgement takes a round trip to a majority anyway, so commits are now a
sixth of that apart, and on a LAN not spaced at all. A fixed ration would have slowed a serial client of a local intake to 125 requests a second. Reports fell from 1,638
to 495 a second, the log's writer from 6% of all samples to 2%, and an acknowledgement is 7 ms later. That left the commit's second sync too cheap to be worth a new format.

**What that uncovered.** Moving reports by 3 ms failed two scripted tests. A second process could claim an epoch before it heard that its index was held, and two twins
waited for the same report, which outlasted their random waits. A claim now [waits for the peers' word](claims-and-homes.md).

## Step 3: which datagrams buy most time

Now leaves were the cost, and each of their datagrams is a wake-up. Simulated `lossy`, 4,000 servers, 2 to 3 s, seed 0, one run each. Latencies are over the floor, and
pushes are those sent to each server in its city and to each head, in a second. The protocol changed elsewhere between the two tables. 7806496 has the second one's options.

| Far frames in a city | p50 | p95 | Pushes |
|---|---|---|---|
| Every 2 ms | 10.4 | 3.6 | 310 / 2,051 |
| Every 4 ms | 11.2 | 5.5 | 192 / 1,861 |
| The same, sealed every 4 ms too | 11.4 | 6.6 | 198 / 1,647 |
| Every 4 ms, with urgent datagrams twice between cities and second parents on the beat | 11.1 | 4.9 | 194 / 2,381 |
| The same, every 2 ms | 10.5 | 3.1 | 299 / 2,392 |
| The same, when one comes after 3 ms, or at 6 ms | 11.1 | 4.8 | 188 / 2,382 |
| **The same, when their number times the wait reaches the spacing** | 11.2 | 4.6 | 190 / 2,375 |

| Then, with fewer cities counted as far | p50 | p95 | Pushes |
|---|---|---|---|
| No twins in a city | 11.8 | 5.8 | 162 / 2,252 |
| Twins from the head to relays | 11.1 | 5.1 | 179 / 2,233 |
| Twins to every relay | 10.7 | 4.5 | 200 / 2,274 |
| **Twins to relays of six or more, and 2 ms for slack between cities** | 9.1 | 4.5 | 197 / 2,387 |
| Twins from the head, 2 ms, and frames sealed every 1 ms | 9.3 | 4.4 | 217 / 2,725 |

**Wrong guess.** I expected that sealing less often would let the whole tree share one wait. But a far city hears two to five far streams, and must merge them again.

**250 datagrams and a p95 within 3 ms exclude each other.** With no loss and no waits the p95 is 0.8 over the floor. Sealing and loss between cities bring that to 1.9, at 1,000 pushes a second.
All the rest is waiting in a city, for company or for the datagram after a lost one. Cost comes before the last millisecond, so the default is near 250. `city_spacing_us=2000` gave 2.8, for 620 datagrams.

Two more things failed. Spacing all second parents by 16 ms saved 270 pushes a head, but made the loss of a first parent visible, so far cities keep a quick one. And relays that
never waited tripled a city's datagrams whenever a standby took frames from other cities (a6115f7).

## Step 4: trains

In `flood` each request left by itself, so every datagram went down the network stack alone. The framer now cuts all that came in one spacing into frames together, and the
socket sorts a turn's datagrams into one train for each peer. A real intake in `flood` sent 3.6 datagrams to a train, and a head 2.5. Receive offload was not built: a
datagram in costs 3.5 µs, and a train wakes its receiver once anyway. Sealing was already done once for all receivers.

## The simulator's costs

Seven real runs on an idle 32-core machine gave 28 rows, one for each role: `lossy` twice, `steady`, `burst`, `sparse`, and `flood` at two rates. They were fitted as in
[honest-lab.md](honest-lab.md), with bytes held at 1 ns.

| Fit | Turn | Datagram in | Train | Datagram out | Median error |
|---|---|---|---|---|---|
| All else free | 51.1 µs | 3.9 µs | 9.6 µs | 0 | 6% |
| A datagram out held at 1 µs (kept) | 51.8 µs | 3.4 µs | 8.0 µs | 1 µs | 6%, from -24 to +22% |

A turn costs more than the 37 µs of the first fit. Perhaps that is because this machine was idle, so that each wake-up found a halted virtual core and cold caches.

The fit came first, and these runs afterwards, with other seeds (d857276, 8 s each). `burst-tokyo` and `regional-loss` were in no run of the fit. Times are over the floor.

| Scenario, servers | Simulated p95 / p99.9 | Real p95 / p99.9 |
|---|---|---|
| `lossy`, 160, three seeds | 5.0 / 3.4 to 5.1 | 5.9, 5.7, 5.8 / 4.3 to 4.7 |
| `burst-tokyo`, 80 | 1.5 / 12.5 | 2.2 / 43.3 |
| `regional-loss`, 60 | 1.7 / 70.9 | 2.5 / 158.6 |
| `flood`, 40 | 45.4 / 15.2 | 45.6 / 39.7 |

So the p95 is predicted to within 1 ms, always a little low, and the p99.9 of heavy loads is not. The 45 ms of that small `flood` is [a step in its floor](spending-slack.md#two-figures-that-are-steps-in-the-floor). No server missed the promise in it.

## Result

[Earlier comparisons](earlier-comparisons.md#against-010) has the comparison with 0.1.0, whose nodes took 17.5 to 18.1 cores. They now take 7.8 to 8.1. By the kernel's ticks, the whole machine with
the harness went from 18.1 to 19.9 cores to 6.7 to 7.4, but that is less than the nodes alone, so ticks miss some short turns.

To separate the emulator's share, a build in which every datagram between cities wakes its receiver on arrival, as in 0.1.0, ran in turn with the others. It took 10.1 to 10.8 cores. So at least three
quarters of the gain is the product's, and so is some of the rest, since that build also defeats the patient lane. Cheaper gossip, in cities and between them, is part of the product's share.

Simulated on 4,000 servers at d857276, seed 2029, over the floor:

| Scenario | p50 | p95 | p99.9 | Datagrams/s |
|---|---|---|---|---|
| `lossy`, 20 s | 11.6 | 5.4 | 4.8 | 254 |
| The same with `city_spacing_us=11000` | 12.0 | 5.6 | 5.0 | 249 |
| `steady`, 10 s | 10.0 | 4.3 | 3.8 | 268 |
| `sparse`, 1,000 servers, 60 s | 2.1 | 2.0 | 5.1 | 175 |
| The same in 0.1.0, with free CPU | 1.5 | 1.5 | 2.1 | 215 |
| `flood`, 1,000 servers, 3 s | 6.8 | 4.0 | 6.8 | 5,770 |

## What is left

- A head still wakes 1,120 times a second and takes nearly half of the time. Beats are 250 of those. The rest are urgent frames, asks, and the emulator's timer for each send inside a city.
- Half of an intake's time is outside its protocol thread, mostly in HTTP threads that wake for each request.
- A one-purge request costs 28% more than in 0.1.0. The profile is flat, with no function over 3% of the HTTP threads, and nothing was done about it.
- Link-time optimisation of the whole program gave 7.4 cores against 8.2 in one run each, which might have been noise. [Three pairs of runs](intake-threads.md) then gave 5%, so release builds now use it, and take four times as long.
