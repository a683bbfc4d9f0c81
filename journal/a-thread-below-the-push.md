# A thread below the push

**Problem.** Catch-up ran on the protocol's thread. At 16 edges to a four-core machine, 200 of 204 real servers missed `fast` meanwhile.

## The design

A chunk worker has its own queue on the port and niceness 10. It orders, fetches, serves, hashes and applies. The node shows it a view every 50 ms, and takes each linked run of frames in one step.
In the eight real runs since, no server missed `fast`. Tables stay on the protocol's thread, so that no revocation waits for an idle core.

On paper I weighed letting the worker only sift, with every write left to the node. A sift goes stale when a fetch indexes its tags, and the shared gate's ledger needs every purge. So both gates take two writers.

| Made cheaper | Gain |
|---|---|
| The filter's words are read in a loop of their own | 29 to 11 ns a purge in a cold model of it, and 7.8 with x86's prefetch, which was not taken. On real machines 7.9% of a machine became 4.2, with link-time optimisation added too |
| AES-GCM-SIV for a datagram's tag | 977 to 393 ns for a full one, and 312 to 217 for 200 bytes |
| Both dates in one pass; runs of frames; reviewing many orders less often | Not measured apart |

## The roofline

An edge's worker takes about 1.5 core-seconds. A machine of 16 spent its first seven seconds so:

| Part | Share |
|---|---|
| Workers, in the kernel: sockets and first touches of memory | 19% |
| Workers: the gate 4.7, tags about 2, SHA-256 1.4, copies 1.4, and a long tail | 20% |
| The push and leases | 24% |
| The tunnel and its kernel threads | 19% |
| The spool | 4% |
| Idle | 10% |

Workers get under half of four cores, so 8 s would need 0.7 core-seconds each, of which the kernel alone takes all. Only fewer bytes can reach that, as by a filter that an intake builds. It was not built.

## The pace

| Tried | Result |
|---|---|
| Falling to the rate that was really used | Links that were seldom used collapsed and stayed so: 7 to 10 s simulated, for 4.8 |
| Counting the wait at the source as a queue | Real feeders' links fell to 70 kB/s. It now bounds only what is on order |
| No floor | A busy tunnel's delay ratchets any pace down. So delay alone stops at 8 MB/s, and each overflow lowers that |
| Growing behind a standing queue until a fifth is lost | The queue stayed full for good. An overflow now drains it |
| 106 real edges: slowing at 8 ms; never; never, with `SCHED_BATCH`, rests of 3 ms and huge pages | 27.0, 25.8 and 22.5 s, one run each. The last three were not tried apart, and are not in |

## Faults found

- A feeder promised chunks that it did not want, and readers waited 3 s for each of three. After heavy loss, intakes took up to 10 s over a few KB, and now 1.3.
- Pieces that were relayed for others put off a node's own last resort.

## Later

- With many orders, a node's count of the chunks that it lacked was up to 400 ms old, and its round trips included the queue of its own uploads. Mending both took the simulated 9.1 s to 4.8.
- The roofline above holds only while the edges are packed on a few machines. [The next limits](feeders-send-too-much.md) were the feeders and the pace.
