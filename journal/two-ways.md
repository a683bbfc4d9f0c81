# Two ways through every city

Its repeats, parity and turn-taking were replaced by [One code for the push](one-code-for-the-push.md).

## The problem

In 0.2.0 every copy of a frame entered a city through one head and reached a leaf through one relay. Repeats and parity guarded against lost datagrams, but they
all went through the same thread. When that thread stalled, twelve detectors tried to rescue the city afterwards. On 4,000 real processes, three of five
runs of `burst` and `peak-failure` had 23 to 54 servers miss `fast`, while the simulator, whose threads never stalled, had none.

Once [the simulator could stall them](stalls-in-the-simulator.md), it showed the same. With each server frozen 5% of the time, p99.9 was 204 ms and awake servers missed.
No detector can mend that. The farthest cities have about 10 ms to spare, and it takes longer than that to tell a stall from a late datagram.

## The design

Send every frame through two different machines at every level, and let nothing urgent wait for a verdict. [delivery.md](../docs/developers/delivery.md#the-push) describes it.
Spares, witnesses, blame and suspicion are gone. One detector is left in the push. It counts unanswered asks, so a node that was stalled itself blames nobody.
Roles no longer matter to safety, since [leases run from edge to intake](leases-from-end-to-end.md).

## The rivals

All three are in 91a7570: two trees by default, three feeders with `--tune ways=3`, and two stars with `--tune fan_out=200`. "Old" is 0.2.0's push in the same harness.
Each row is one run of 10 s on 4,000 processes, on 200 four-core machines, built without link-time optimisation. The worst machines lost over half of their time to the hypervisor,
and which machines those were changed from run to run. So the counts of misses are noisy. Times are in ms, and "last" is the p95 of the time to the last server.

| Scenario | Design | p95 | p99.9 | Last | Servers that miss | Changes of role |
|---|---|---|---|---|---|---|
| `burst` | Old | 121.7 | 165.5 | 352 | 24 | 247 |
| | **Two trees** | 122.0 | 147.7 | 322 | 17 | 8 |
| | Three feeders | 124.9 | 8,397 | | 124 | |
| | Two stars | 123.4 | 279 | 1,373 | 99 | |
| `lossy` | Old | 124.8 | 146.3 | 167 | 0 | |
| | **Two trees** | 123.8 | 143.4 | 179 | 0 | |
| | Three feeders | 123.7 | 145.8 | 201 | 18 | |
| | Two stars | 122.3 | 143.5 | 181 | 17 | |

Three feeders are the best design in the simulator, and the worst on these machines. They send 1.4 times the datagrams, which overloaded the machines, and `no-over-purge` failed twice as well.
Stars save a hop, which shows in `lossy`, but in a burst a feeder that sends to the whole city is the first thing to starve.
Two trees won. In `burst` a feeder took 18% of a core and a leaf 3.5%, against 19.6% and 4.1%. In `lossy` a leaf took 2.8%, against 2.2%.

Every server that missed was on a starved machine. A second set of machines, after edges that share a machine had been given a pair of their own, did not repeat the gain:

| Scenario | Design | p95 | p99.9 | Last | Servers that miss |
|---|---|---|---|---|---|
| `burst` | Old | 120.9 | 156.9 | 236 | 30 |
| | Two trees | 121.8 | 203 | 542 | 32 |
| `lossy` | Two trees | 123.6 | 145.3 | 200 | 20 |
| `peak-failure` | Two trees | 125.2 | 192 | | 30 |
| `flood` at 200,000 a second | Two trees | 236 | 6,003 | | 1,453 |

That build also had the new leases, which doubled an intake's processor time and reported twice as often as they do now. In the flood the median machine was 75% busy and the busiest 98%.

A third set, with verified frames as well, is in [the proof](proof-on-4000-servers.md#before). Over the five `burst` pairs on all three sets, two trees had the better p99.9 in three and fewer misses in one.
So real machines had not yet borne the design out, as they later did in bursts. It ended the storms of role changes, but a starved machine now has more to do: an edge receives 1.3 to 1.6 times the datagrams, and checks each frame's hash.
That is a guess at the cause, since the push, the leases and the proofs have not been timed apart on one set of machines.

## Each step's gain, simulated

These are short runs of 600 to 1,500 servers on the measured world, one seed each.

| Scenario | Old: p95 / p99.9, misses | New |
|---|---|---|
| `lossy` | 119.0 / 139.9, last 145.0 | 119.0 / 139.6, last 141.6 |
| `stalls` | 124.0 / 203.5, 5 | 119.7 / 141.4, 0, and no role changes |

`burst` with each of 700 servers frozen 15% of the time separates the parts:

| Variant | p95 / p99.9 | Misses | Kept |
|---|---|---|---|
| Two ways, each with a second parent city | 119.5 / 187.0 | 1 | |
| The second city sends every 4 ms | 119.1 / 188.1 | 1 | No: no gain |
| Only one way has a second city | 120.2 / 207.2 | 8 | No |
| No parity between cities | 120.3 / 190.4 | 3 | No |
| Three ways | 116.9 / 138.3 | 0 | No: see above |
| Standbys pull from nearby cities when both feeders are silent | 118.8 / 167.5 | 1 | Yes |

The last also took `peak-failure` from a p99.9 of 160.9 and 9 misses to 146.2 and none, since with a tenth of servers dying some city loses both feeders.
Only three ways and stars are in history. The other variants were one-line changes to a working copy.

## A flood

A purge costs about 10 bytes on the wire, so a million a second is about 80 Mbit/s for each copy. That gives each role its ceiling on a 1 Gbit/s link.

| Role | Copies that it sends, with everything both ways | Mbit/s | With the ways taking turns |
|---|---|---|---|
| Intake | Two feeders in each of six cities | 960, before parity and saving | 480 |
| Feeder | Ten edges, six cities and its fellow | 1,360 | 680 |
| Leaf | None. It receives two | 160 in | 80 in |

So above 50,000 a second the ways take turns, and a stall then costs a repair. On 600 simulated servers for 2 s, all of a million purges a second were acknowledged, at 6.3 ms over the floor and
with no miss. The busiest sender used 841 Mbit/s, and a leaf 42% of a core. That was before frames carried proofs. With them, on 1,000 servers, the busiest sender reached 946 Mbit/s, 7% of purges were refused and 408 servers missed. [A later entry](a-million-a-second.md) has the causes.
Spacing a flood's datagrams by 4 ms made it worse (p99.9 of 335 against 176, and 4 misses), and parity inside cities gained nothing.
Feeders in the intake's own city get half the usual children, since they share its link.

## Thin links

Two ways need twice the room, and `thin-city` collapsed at first. Guessing at the cause led nowhere. Counting the link's bytes by kind of message found four at once:
MTU probes and fragments took 10 Mbit/s, because loss in a full queue looked like a small MTU; pulls were repeated while their replies were still queued; both feeders pulled the same gaps; and catch-up began at 400 Mbit/s.
With those mended no server missed in four seeds. MTU probing waits for four silent rounds, since three failed a test of the path by 1%.

A feeder tells that its link is full from frames that queue and leave gaps. But a queue further upstream looks the same, and the children of a thin intake all called themselves thin.
Answers from other cities tell the two apart, since they meet only the node's own queue. The same queue also crept into the children's round trips to that intake, so its plan changed every second,
and half of each plan was lost on the full link. So an intake with a bad link keeps its plan unless another is far better. Asking for the plan more often did nothing.
Freezing round trips to an impaired peer (d5f0fec) also mended it, but raised the median of a fleet with thin links from 85 to 88 ms. That test passes by only 1.2 ms.

## Trains

A parent's datagrams to one child were of uneven sizes, so each went down the network stack alone and woke the child again. They are now packed to one size and padded, and leave as one train (bce0f55).
These are single runs of 560 real servers in 14 cities on 36 machines, without link-time optimisation.

| Scenario | Version | p95 / p99.9 | Last | Servers that miss | A leaf, % of a core |
|---|---|---|---|---|---|
| `lossy` | Old | 132.3 / 151.6 | 158 | 4 | 2.3 |
| | Two ways, in trains | 130.5 / 145.5 | 147.4 | 0 | 4.3 |
| `burst` | Old | 124.2 / 182.3 | 161 | | 4.0 |
| | Two ways, in trains | 123.3 / 146 | 144.5 | | 4.7 |

Without the padding a leaf in `burst` woke 563 times a second, against 495. A wake-up costs it about 110 µs there, of which 70% is in user space, with no hot function.
So the goal of 3% needs fewer wake-ups. These one-line variants were not kept:

| Variant | A leaf in `lossy` | Why not |
|---|---|---|
| At least 4 ms between datagrams in a city | 4.0 | The last server is 2.4 ms later, simulated |
| No quicker frames for a light stream, and two copies for three | 3.9 | Too little gain |
| A third of the time left before 146 ms, in place of a quarter before 142 | 3.5 | 2 ms later |
| No pair of hosts for each machine | | Machines were 42% busy for 44 in `lossy`, and 49 for 42 in `burst` |

## A parent in doubt

In a real `peak-failure` São Paulo went unfed for half a second, since its one living feeder had lost both its parents, and a verdict takes ten unanswered asks. A quicker verdict would take stalls for deaths.
So a parent that has been silent for 250 ms keeps its place, and a further one feeds until it answers. Simulated, on 700 servers for 3 s, in five seeds:

| | p99.9 | Last |
|---|---|---|
| Before | 151, 144, 147, 192, 157 | 188, 194, 188, 268, 187 |
| With a further parent | 145, 143, 144, 163, 149 | 169, 188, 177, 214, 160 |

The slowest single purge did not improve in every seed, and hardly at all in São Paulo, which is 110 ms from its nearest neighbour.

## Wrong guesses

- **That two ways would make the direct push needless.** Without it 22 of 240 chaos seeds missed `fast`, and with it 25 of 500. It covers routes that are out of date, which a second way along the same route cannot.
- **That different servers are enough.** Servers on one machine stall together, so a pair must be on two machines, and sending within a machine is nearly free.
- **That the design would halve the constants.** The city's rules shrank, but leases, trust and the bulk transport brought their own. `protocol` and `path` have 299, against 311 and a goal of 180.

## What is left

- A second way does not help a server that is starved itself, and nearly all misses are such servers.
- In one real `peak-failure`, 56 servers on sound machines missed, most of them in New Delhi. The cause is not known.
- In `starved` no other server misses, but in a longer run one server changed role five times, against a goal of once: a change of head reshuffles the tree.
- In `sparse` the median rose from 56 to 63 ms, and p95 from 117 to 119.
- There are five kinds of redundancy, against a goal of four.
