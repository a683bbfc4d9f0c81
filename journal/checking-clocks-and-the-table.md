# Checking bad clocks and changes to the table

The machine was fully busy throughout, which matters only for the figures from real processes.

## The node's clock

`CLOCK_BOOTTIME` follows NTP's slewing, and `CLOCK_MONOTONIC_RAW` stops in suspension. `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC` is
the time spent suspended, whatever the slew. Every hit reads the clock, so its cost counts.

| Clock | CPU time for a read, three runs |
|---|---|
| `CLOCK_BOOTTIME`, as released | 26 to 28 ns |
| Raw plus that difference, read each time | 78 to 82 ns, and its jitter could run backwards |
| **Raw plus the difference, measured again only when `CLOCK_REALTIME_COARSE` has moved** | 28 to 33 ns |

A preloaded library slewed both clocks by 83,333 ppm for 12 s, in one process of a `bench` on 16 servers. It had to patch the
process's vDSO, since the node does not read clocks through libc. These are the `never-lost` violations in 2,648 reads:

| Slewed | ab9aa33 | d3e14b5: this clock, and the same protocol |
|---|---|---|
| An edge, fast | 546 | 0 |
| An intake, slow | 114 | 0 |

A 30 s suspension, faked in the same way, showed whole in one step. No machine was really suspended.

## Bending a real node's clock

The emulator used to set the rate from the protocol thread, every 50 ms. A paused process runs no thread, so a freeze with a stopped
clock could not be made. Now the clock follows from the schedule, and whichever thread reads it first brings it up to date.

## Excuses

Chaos could have avoided the combinations that no protocol survives. That would have left out most runs with two bad clocks. So it draws
them, and the checker works out for each failed read how much the clocks can explain. Excused failures are counted and shown.

**Wrong guess.** I first netted the edge's error against the intake's. An intake's restart breaks its stream's clock off from its
machine's, so the errors do not cancel, and one seed raised a false alarm.

## The table

A checker that sees only reads cannot tell under which owner a copy was fetched. So a host's moves come one after another, and a purge binds
only if no move was under way while it was sent. Each of these deliberate bugs was then run against the five tests in the simulator's `table.rs`:

| Bug | Checks that failed |
|---|---|
| A host's generation never changes | `table`, `never-lost`, `receipt`, `no-going-back`, `bounded-staleness` |
| The gate ignores a publisher's bound | `bounded-staleness`, `receipt` |
| An intake takes tokens with no lease | `revocation` |
| A version is confirmed once it is synced | `revocation`, `table`, `receipt`, `bounded-staleness` |
| Receipts ignore the bound | `receipt-time` |
| Receipts use a bound before it is confirmed | `receipt` |
| Changes are not written to disk | `table`, `revocation` |
| Putting a version in force takes 1 s | `fast` and `accepts`, but not `in-force` |

The last showed that `in-force` was too kind. It counted from the acknowledgement, which that bug delays as well. It now counts from the
sending, and so found that changes made at once at different intakes can take up to 2.6 s.

## What a bound of 2 s costs

Simulated on 4,000 servers and measured round trips, at 10% loss. In `tight-bound` all 48,960 warm reads were hits. A scratch build then
followed each server's confirmation for 20 s on another seed. The lease under that bound is 1,450 ms.

| Age of the confirmation | Share of all servers' time |
|---|---|
| Over 600 ms | 0.57% |
| Over 800 ms | 0.0035% |
| Over 901 ms | None |
