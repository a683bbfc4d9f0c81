# Fair admission

## The problem

Twelve thousand publishers share an intake. One site must be able to send 40,000 purges a second for minutes, and
one that sends far more must not slow the rest. A flood can take four different things: the network's purge
capacity, the HTTP threads, memory for bodies, and connections. I began by thinking only of the first.

## Rates

Each publisher has a virtual clock (GCRA) that advances by the cost of what it sends. A request is judged only by
the debt that earlier ones left. That gave three things at no extra cost: a 10,000-key batch passes under any limit,
a flood is refused before its body is read, and `Retry-After` is simply the debt.

A fixed limit for each publisher does not bound their sum: ten floods at 50,000 a second would all be legal. So every
100 ms the limits are capped at the max-min fair level for the intake's total. A publisher that was held back counts
as wanting its whole limit. Counting what it actually sent would make the demand fit, lift the cap, and oscillate.

I did not build a deficit round-robin queue before the protocol thread. It holds the parsed requests of a flood in
memory, and cannot say when a refused one would succeed.

## What the benchmark showed

`benchmarks/intake/run.py`: one intake on 4 cores, default limits. The bystanders are 11,990 publishers on 32
connections, about 2,500 requests a second. Their latency is the time to a 200, with 7 intakes on loopback.

The first version (`8a44fd8`), on a busy machine (load average 19):

| Flood | Bystanders' p50 / p99, ms |
|---|---|
| None | 3.4 / 10.5 |
| One publisher, 10,000-URL batches | 3.7 / 46 |
| Ten publishers, 1,000-URL batches | 8.1 / 196 |
| One publisher, single purges on 4,000 connections | 75 / 229 |

Rates were being enforced, and bystanders still suffered, for two reasons.

**The burst.** A second's allowance is 50,000 keys, taken at once. Ten of those are half a million keys in a protocol
thread that saves 1.1 million a second. `24d8776` caps a burst at 20,000 keys. It also pauses every 429, for 250 ms, or
for 1 s once the publisher holds its whole share of connections. At first the latter were refused at once, which
would let a client with enough connections spin.

**The run queue.** The bystanders' p50 equalled the flood's own (75 and 80 ms). The runtime serves tasks in order, so
when the processor is the limit, each connection gets an equal share, and the flood has 4,000 of them. Options:

- A limit on requests a second. The right value depends on the machine.
- Lowering the fair share when the event loop lags. On a machine that is slow for other reasons, it would refuse a
  legitimate burst while cores were idle.
- A turnstile (`de0885f`), which I built. A publisher above about 320 requests a second has 128 passes. Its request keeps
  one for a round trip through the protocol thread's mailbox and the runtime's queue. The surplus waits in the
  publisher's own line. When queues are short, so is the lap, and nothing waits.

Alternately, three runs each of 5 s, on an otherwise idle 32-core AMD EPYC. Bystanders' latency in ms, as the median
and the range:

| Flood | Without (`24d8776`): p50 | p99 | With (`de0885f`): p50 | p99 |
|---|---|---|---|---|
| None | 2.2 | 4.3 (4.1–4.4) | 2.2 | 4.0 (3.4–4.4) |
| Single purges, 4,000 connections | 2.8 | 34 (32–41) | 2.7 | 10.5 (10.0–11.4) |
| Single purges, 12,000 connections | 2.9 | 61 (54–65) | 2.8 | 10.3 (9.7–12.2) |
| 10,000-URL batches | 2.3 | 8.4 (7.2–9.0) | 2.3 | 8.0 (7.9–8.8) |
| Ten publishers, 1,000-URL batches | 4.1 | 16 (15–33) | 3.7 | 15 (15–18) |
| Five publishers, single purges | 27 | 47 (42–53) | 13.7 | 30 (30–31) |

A single flood got 50,000 to 55,000 keys a second in every run, and no bystander was refused. The turnstile stays.

## What it costs, and what is left

- Five floods keep all four cores busy, and bystanders then wait 14 ms. Each flood has its own passes, so the wait grows
  with their number, though no longer with their connections. Their throughput fell from 139,000 to 124,000 requests a
  second (medians; the ranges overlap).
- With other programs taking the same cores (load average 48), laps get long. In one run there, a publisher of single
  purges got 31,000 a second with the turnstile and 49,000 without, while bystanders' p50 went from 53 to 15 ms.
  Batches of a few keys avoid that.
- Requests with no valid token have no publisher to charge. Each costs a hash and a reply, with no limit but the
  number of connections.

## Memory and connections

Large bodies and parked connections come from pools in which a publisher may hold no more than it leaves free. That
needs no setting for each publisher, and always leaves room for a newcomer.

The default of 32,768 connections was above one test machine's limit of 20,000 open files. Idle clients could have taken
the last descriptor, the log would have failed to open a segment, and that ends voting. The intake now keeps 512 back.
