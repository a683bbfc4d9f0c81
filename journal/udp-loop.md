# The protocol thread's loop

**Problem.** CPU for each datagram bounds everything. A leaf gets 500 to 1,000 datagrams a second and may use 3% of a
core. A transit head sends 30,000 a second, catch-up sends 15,000 full ones to one peer, and an intake's HTTP threads
hand over 80,000 commands.

**Design.** One thread with one non-blocking socket and an eventfd. Each turn it takes the waiting commands, receives at
most 32 datagrams with `recvmmsg`, reads the clock, runs the core, sends with `sendmmsg`, and sleeps in `ppoll`, which has
nanosecond timeouts. Tokio's timers tick in milliseconds, as coarse as the batching itself, so the thread does not use
Tokio. A message for many peers is sealed once and shared by their headers.

`cargo run --release -p larkspur-emulator --example datagram_cost -- PATTERN` runs the real loop with a core that only
counts. The figures are from a 32-core AMD EPYC virtual machine, on loopback, shared with other work (load average 6 to
8 unless given).

## Waking is the cost

| `fan-out`: 900 bytes to 60 peers every 2 ms | For each datagram | Of a core |
|---|---|---|
| Sender | 18 to 21 µs | 53 to 64% |
| Each receiver | 35 to 39 µs | 1.7 to 2.0% |

The guess was about 4 µs a send, with HMAC as the thing to tune. `perf` put 57% of the samples in `finish_task_switch` and
the unlock after a wake-up, and under 3% in HMAC. On loopback the sender pays for waking each receiver's idle virtual CPU, which a
real network card would spare it. So the lever is fewer wake-ups, and a cheaper authenticator would buy little.

The profile also showed AWS-LC's jitter entropy source, run once by each process for its first random number. Keys and
incarnations now come straight from the kernel.

## Options

| Choice | Without | With | Kept |
|---|---|---|---|
| After a command, sleep 150 µs without being woken by the next (`commands`, load 43) | 28,000 to 31,000 wake-ups/s, 63 to 73% of a core, 21 µs late at p50 | 4,600 wake-ups/s, 12 to 13%, 118 µs late | yes |
| Segmentation offload for runs to one peer (`catch-up`, sender) | 9.6, 11.4, 10.1 µs | 7.5, 7.4, 7.7 µs | yes (027f0f4) |
| `epoll_pwait2` in place of `ppoll` (`fan-out`, receiver) | 39, 36, 35 µs | 36, 38, 31 µs | no (d3104a8) |

The nap delays a purge by a tenth of a millisecond, and only under load: the first command after a quiet spell wakes the
thread at once, and so does every disk result. The figures without it come from setting `NAP` to zero.

Offload won a quarter, where twenty times was hoped for from the cost of the system call alone. The rest is the HMAC of each
full datagram and one wake-up for each train. A train that a route refuses is sent again as single datagrams.

`epoll` was tried again on a whole cluster, because `ppoll`'s own functions looked like a tenth of the flat profile. By call
graph, sleeping and the loop together took 28.0 and 29.8% of the thread with `ppoll`, and 27.1 and 26.6% with `epoll`, whose
runs met a busier machine, where threads sleep less. That is too little to need Linux 5.11 for.

## On a cluster

`perf record -g larkspur bench burst --servers 100 --seconds 6 --settle 0`, over all protocol threads, with the machine
87 to 93% busy. Leaves used 2.8 and 3.3% of a core and heads 10 and 14%, with links emulated.

| Where | Share |
|---|---|
| The protocol core, the gate, allocation and the rest | 24% |
| `sendmmsg`, which on loopback includes delivery | 23 to 24% |
| Sleeping and waking | 22 to 24% |
| Other kernel work, half of it page faults as young processes grow | 8 to 11% |
| The loop itself | 6% |
| HMAC | 5% |
| `recvmmsg` | 4% |
| The link emulator | 4% |

Three fifths is the kernel's price for a datagram and a wake-up. What is left to win is in how many datagrams the
protocol sends.
