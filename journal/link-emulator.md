# Emulating links between real processes

**Problem.** The benchmark needs 90 cities' delays, loss and cuts between thousands of processes, on one machine or
hundreds whose clocks differ, with no privileges. The model itself is the simulator's (`lab/world`), so the question
was where a datagram waits.

| Where it waits | Clocks | If the sender is killed or paused | Cost |
|---|---|---|---|
| In a proxy process | none compared | survives | a second send, receive and wake-up, and one bottleneck |
| In the receiver, until a time stamped by the sender | compared, so offsets become latency | survives | two wake-ups for the receiver |
| In the sender | none compared | up to 150 ms of traffic dies, which no real wire does | a timer in the sender |
| In the receiver, for a *duration* in a trailer | none compared | survives | two wake-ups for the receiver |

The first two were ruled out on paper. The last two were built, and `datagram_cost fan-out --lab city` and `--lab world`
measure them: 60 peers at 500 datagrams a second, on a 32-core virtual machine at load average 8.

| | Receiver's wake-ups/s | Receiver's CPU | Sender's CPU | Late at p50 |
|---|---|---|---|---|
| No emulation | 502 | 1.7% | 53% | 0.56 ms |
| Waits in the sender | 520 | 1.6% | 62% | 0.77 ms |
| Waits in the receiver | 988 | 2.6% | 61% | about 1 ms |

Most of the lateness is the time that a fan-out of 60 takes on loopback, with or without emulation.

**Choice: both.** Between cities a datagram waits in the receiver, where surviving the sender matters and the receiver, a
head, is awake anyway. Inside a city it waits in the sender. That keeps leaves, which are nearly all processes, at one
wake-up a datagram, and a killed relay takes only half a millisecond of traffic with it. The sender decides loss, so a lost
datagram costs no system call. The emulator is never early, so its error counts against the system. On a cluster it is 4% of
the protocol threads' time.

A head is no longer awake anyway, so a waiting datagram now arrives in silence: see [wake-ups.md](wake-ups.md).

**Faults come from a file.** The first plan was a call to each admin port. But a process restarted during a partition
would then be connected until somebody told it, and 4,000 calls do not land together. One schedule file for each machine,
checked with a `stat` every 50 ms (0.7% of the threads' time), has neither problem, and leaves the admin port read-only.

**Since then.** The real path's delay [counts toward the link's](real-transit.md). At first each process also had its own copy of its city's link;
[honest-lab.md](honest-lab.md) tells how they came to share it.
