# What a flood costs a server

**Problem.** Twenty servers on four cores keep the promise up to somewhat under 200,000 purges a second, and the goal is twice that.
So a purge must cost half as much. **That was not reached.** The changes here save about a sixth, nearly all of it in the lab's own code, and link-time optimisation about as much again.

The runs are `bench` for 10 s at 10% loss, with three intakes and 21 servers, of which 16 are in Singapore. Washington takes 300,000 purges a second, on top of the usual 3,000.
Costs are the protocol thread's CPU time for each purge, in ns. The machine is a virtual AMD EPYC with no counters of instructions, and other work kept its load between 30 and 250.
Builds have no link-time optimisation unless that is said. Each cell lists every run.

## The roofline

A leaf takes 2,700 frames a second, in 4,800 datagrams, with about 340 checks. The least is an estimate for warm caches, and not a measurement.
The shares are from `perf` with call graphs on e71043dd, where a leaf took about 37 µs a frame. Some stacks were cut short, so they are rough.

| For each frame | The least, µs | A leaf before, % | After, with link-time optimisation, % of 28 µs |
|---|---|---|---|
| Sleeping and waking, and the other system calls | 2, for 1.3 datagrams and a turn for each run | 22 to 26 | 26 |
| Signatures | 1.5, at 12 µs a check | 12 | 14 |
| The gate | 1.5 | 11 | 6 |
| SHA-256 | 0.6 | 5 | 3 |
| Tags | 0.3 | 5 | 4 |
| Copies and allocation, wherever they are | 0.3 | 10 | 8 |
| Sums | 0.2 | 2 | 2 |
| The emulator, the trace and the lab's timers | 0 | 7 | 3 |
| Decoding, quarantine, proof, leases and the rest | 1 | The rest | The rest |
| In all | About 7, or 65 ns a purge | | |

The last column counts only functions' own time, and inlining moves some of that into the rest. No function has over 8%.
Most parts take two to five times the least. I infer that the cause is cold caches, since the dearest lines are those that first touch a frame, a table or a free block.
Relays and feeders add their sending, and the kernel has 32 to 42% of their time.

## What was kept

Leaves of several builds ran side by side in one fleet, three to five of each, so that they met the same traffic and the same noise. Their means still differ by up to 6% by chance.

| Change | Whose | Leaves without it | With it |
|---|---|---|---|
| No allocation for a hash, no search for the next frame of a run, scaling by tables, one allocation for a page of recent purges, and one reading of the node's clock for a batch | The product's | 363, 334, 326 | 331, 331, 346 |
| Those but the search, with gauges that a thread adds up by itself, one reading of the clock for a train, and fewer timings of hashes and sums | Both | 325, 342 | 302, 317 |
| A run that waits in its receiver wakes it once | The lab's | 289, in 483 turns a second | 277, in 306 |
| Huge pages for the few edges of one machine among many | The lab's | 302, 317, 310, 314, 326 | 292, 298, 310, 294, 301 |

**The product's gain is not shown.** Its parts were 1% or less each in the profile, and together they are within the noise. None was measured alone.

The emulator lets a run that waits in its sender leave with its last datagram, up to 0.5 ms late. One that waited in its receiver, as between machines or after a sender has woken late, woke it for every few datagrams.
It now has the same rule. No datagram's delay, loss or place in a queue has changed, but the first of a run may be read up to 0.5 ms later, and the gauge of waking includes that.

| Whole fleets, in turn | Leaf | Relay | Feeder | p95, ms, on a floor of 123 |
|---|---|---|---|---|
| e71043dd | 313, 338, 332 | 520, 638, 629 | 716, 833, 851 | 140, 139, 139 |
| Now, without huge pages | 277, 243, 278 | 498, 501, 512 | 705, 652, 694 | 137, 136, 137 |
| And the release profile's link-time optimisation | 218, 191, 236 | 469, 413, 444 | 641, 553, 600 | 136, 135, 137 |

The last row is how releases were already built, so it is no gain for users. But a trial on many machines should use it.
At 3,000 a second nothing changed: a leaf took 4.8, 4.5 and 4.8% of a core before and 4.6, 4.9 and 4.7 after, and the p95 was 134 ms give or take one. A simulated `burst` on 60 servers prints the same report.

| All 21 servers on four cores, with no tunnel | p95, ms | Servers that miss |
|---|---|---|
| 300,000 a second: e71043dd | 152, 147, 150 | 14, 6, 11 |
| Now, with link-time optimisation | 147, 145, 141 | 8, 4, 0 |
| 400,000 a second: e71043dd | 176, 188, 174 | 16, 16, 16 |
| Now, with link-time optimisation | 181, 151, 146 | 16, 14, 8 |

Other work could use those cores too, and seven of these servers are feeders.

## What was not kept

| Option | Result | Why not |
|---|---|---|
| At least 4 ms between turns | A leaf took 293, 255 and 253 for 296, 288 and 287, in a third as many turns | See the next |
| At least 3 ms, at 400,000 a second on four cores | Leaves took 8% less, relays 10 and feeders 14. The p95 was 149, 144 and 156 for 150, 141 and 140 | Far cities have no time to spend |
| A time slice of 0.3 ms for relays and feeders | The p95 was 192 and 278 for 187 and 270 | No gain, though the load was over 160 |
| That, and `nice -10` | They waited half as long for a core, and leaves twice as long. The p95 was 181 and 518 | The same, and it needs a privilege |
| Receive offload on the patient lane | 296 and 305 for 302 and 317 | A network card could then join a prompt datagram to a patient one, and it would wait |
| The emulator's link takes a turn's datagrams peer by peer, as the kernel sends them | 262 and 264, where the run before had 289 and 277 | It changes the emulated queue, and the simulator's link would differ. It is the truer order |

**Wrong guesses.**

- That turns are most of the cost, as at low rates. With a third as many a leaf saved an eighth.
- That huge pages gain nothing. Whole fleets in turn gave 283, 294 and 315 for 296, 288 and 287, and only leaves side by side showed the 4%.
- That the allocator's time lay in its slow path for blocks of over 1 KiB. Most of it was page faults and the first touch of a block.

## What stands in the way

- **No part is large.** Halving the cost needs most of them halved. Frames cannot grow, since each must fit a datagram.
- **A check has 64 additions of nine multiplications each.** Points in a precomputed form would need seven, but the library does not offer that form.
- **A repair hashes its frames again,** though the frame buffer has their links. That was 3 to 5% of a starved server. It was left, since it changes the work that the simulator counts.
- **Starving does not make a purge cheap.** On full cores, in 70 to 150 turns a second and at half the rate, a leaf still took 230 to 310, and pulled far more.
- Pools for the emulator's held datagrams and the sender's packets, and sums of several batches in one pass, might each save 2% of a relay or a feeder. None was tried.
