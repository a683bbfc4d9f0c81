# The proof on 4,000 servers

[performance.md](figures-before-0.5.0.md#real-processes-4000-servers) has these runs. This is what they revealed.

## Before

The last set before trains, leases in rounds and the smaller fan-out of feeders. Neither side had link-time optimisation, and "0.2.0" is its protocol in the newer harness. The worst machines lost 30 to 60% of their time to the hypervisor.

| Scenario | Seed | Version | Latency | Last | Miss `fast` | Of those, on starved machines | Changes of role |
|---|---|---|---|---|---|---|---|
| `lossy` | 71 | e5f17bd | 70.1 / 124.0 / 147.5 | 178 | 15 | 15 | 0 |
| | | 0.2.0 | 67.8 / 123.2 / 147.5 | 176 | 24 | 24 | 170 |
| | 72 | e5f17bd | 69.9 / 124.2 / 147.7 | 208 | 18 | 18 | 0 |
| `burst` | 71 | e5f17bd | 62.3 / 124.5 / 155.6 | 168 | 0 | | 0 |
| | | 0.2.0 | 56.1 / 121.1 / 147.2 | 197 | 0 | | 194 |
| | 72 | e5f17bd | 61.3 / 123.5 / 148.8 | 348 | 30 | 30 | 0 |
| | | 0.2.0 | 56.3 / 122.4 / 157.8 | 203 | 0 | | 227 |
| | 73 | e5f17bd | 62.2 / 124.1 / 151.3 | 206 | 16 | 16 | 0 |
| | | 0.2.0 | 57.5 / 121.3 / 152.3 | 216 | 2 | 0 | 198 |
| `peak-failure` | 71 | e5f17bd | 63.7 / 127.0 / 182.6 | 408 | 90 | 34 | 176 |
| | | 0.2.0 | 56.4 / 121.6 / 150.6 | 214 | 0 | | 410 |

Its `peak-failure` was cut to 10 s, in which half a second without frames is already 5% of a server's purges. The later runs last the scenario's 30 s. So the two sets do not show what any one change gained.

## Two ways pay in a burst, and cost at rest

In bursts the last server is 30 to 45 ms sooner than in 0.2.0, on machines that are about as busy. No role changed in `burst`, where about 200 did.

At the usual load 0.2.0 has less to do. A leaf gets 430 datagrams a second for 260, and each frame four times. The median machine is 37% busy for 25%.
On sound machines the last server is at 148 to 149 ms in all three runs. But one starved machine in a far city had 13 or 15 servers miss in two of them, while 0.2.0 had none. Its runs met as much stolen time, though perhaps not in a far city.
A second way cannot help a server that is starved itself, and its cost makes starving likelier. That is the worst gap in the push. [The variants that were tried](two-ways.md#trains) each saved a fifth at most.
Not tried: a second way that waits longer for company than the first while the first is on time.

## A flood

At 200,000 purges a second no link was near full, and the busiest sender used 300 Mbit/s. The busiest machines had no processor left, and 82 of the 94 servers that missed were on starved ones.
On 975 servers and 55 machines the same rate had 31 misses, all on starved machines.

## Catch-up collapsed

126 edges on six machines had taken 10 to 13 s. On 4,000, Europe was not done after 30 s. That is one run, and its nodes' logs were not kept.

| Sign | Figure |
|---|---|
| The median machine, in its busiest second | 98% busy, and 260 Mbit/s in |
| Machines with a large city's feeder | 700 to 840 Mbit/s out, and 100% busy |
| The time between machines, on the worst | Grew by about a second each second, to 18 s |
| Datagrams that the kernel dropped | 6.7 million |
| What a European edge received in 30 s | 170 MB, against a backlog of 115 and 27 of new purges |
| What it still lacked then, on the three that the report names | 0.2 to 2% |
| Elsewhere | p95 rose from 127 to 148 ms, since Europe's edges shared every machine |

So each edge received little more than it needed, but slowly, and the push suffered. Three causes are likely, and none is proven:

- **The pace has a floor that only loss lowers.** It was raised to 32 MB/s on the evidence of six machines. Seven edges on a machine may then ask for 1.8 Gbit/s of a tunnel that carries a few hundred Mbit/s and queues for seconds before it drops anything.
- **Sharing may end under overload.** A reader passes over a neighbour that is behind or silent, and then a copy crosses the network for each edge in place of each machine. The machines' traffic suggests several copies.
- **Roles changed 692 times.** On the worst machine, leases and heads timed out behind the queue, and catch-up began afresh.

**Wrong guess.** That six machines would stand for 200. They had no city that spans twenty machines, and no tunnel that was full for long.
The simulator cannot show this either, since servers that share a machine do not share its link, and its queues are short. That comes first: reproduce it there, and then mend the pace.
