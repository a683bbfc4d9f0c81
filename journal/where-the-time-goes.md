# Where the time goes on 4,000 real servers

## The first questions

One machine and the simulator [do not show the collapse](crowded-machines.md) that 4,000 real servers had after a long split.
It seems to need 1,200 servers that catch up at once, beside intakes that feed 90 cities. So only the full size can answer:

1. Where do a purge's time and each role's CPU go in `burst`, before any speed work?
2. Which loop starts the collapse in `long-split`? Each node's counters are kept for every second, and the intakes are profiled.

## Before the speed work

a6c337ba without link-time optimisation, in the brief's world at 10% loss, one run each. The 200 machines were virtual, on AMD EPYC: eight
cores for each intake, and four for every 21 servers on average. Their traffic passes a tunnel that uses those cores. The
placement was uneven, and put 37 servers on each of twelve machines.

The main job is one purge, from its first byte at an intake to each server's gate. Its limit is the *floor*: the same pairs of
purge and server, by the fastest path, with no loss and no work. The shares are of all such pairs.

| Ms, with the limit in brackets | Half | 90% | 99% | The last server, for the typical purge | Acknowledgement, typical | Receipt, typical | Servers that miss |
|---|---|---|---|---|---|---|---|
| `lossy`, 12 s, seed 612 | 81 (54) | 131 (110) | 305 (130) | 3,059 (133) | 107 (86) | 5,517 | 555, of which 158 on sound machines |
| `burst`, 20 s, seed 611 | 207 (47) | Never (107) | Never (120) | Never (125) | 950 (77) | 10,214 | 4,000 |

What the protocol thread did, in percent of its time from the 2nd to the 11th second. The kernel gives the CPU and the wait for a core, and the thread
times a sample of its own operations. No server touches a disk on this path. An intake's log has its own thread, which took 9% of a core in `lossy`.

| `lossy` | Signatures | Other computing | Sending and receiving | Waiting for a core | Asleep, waiting for input | Turns a second | Datagrams in; out | Pulls |
|---|---|---|---|---|---|---|---|---|
| Leaf | 2.9 | 4.0 | 0.4 | 21 | 72 | 217 | 473; 89 | 7 |
| Relay | 3.4 | 6.8 | 2.6 | 25 | 62 | 433 | 590; 2,403 | 8 |
| Feeder | 4.9 | 15.4 | 4.2 | 31 | 44 | 890 | 2,174; 3,614 | 13 |
| Intake | 3.6 | 54.8 | 10.1 | 3 | 28 | 1,589 | 9,364; 13,772 | 19 |
| **`burst`** | | | | | | | | |
| Leaf | 2.6 | 4.8 | 0.6 | 41 | 51 | 272 | 1,189; 369 | 64 |
| Relay | 2.7 | 8.5 | 3.0 | 52 | 34 | 418 | 1,621; 5,164 | 70 |
| Feeder | 3.0 | 18.0 | 5.5 | 57 | 16 | 567 | 4,762; 10,296 | 77 |
| Intake | 15.8 | 61.1 | 12.4 | 2 | 8 | 531 | 13,433; 31,177 | 117 |

**Why the last were last.** In `lossy` they sat on machines with no core to spare. Of the 555 that missed, 397 were on the 29 machines that lost over a tenth of their time to a
hypervisor, and 116 of the other 158 on four machines with 37 servers, which were over 90% busy. Without starved machines the last server had the typical purge after 153 ms.
So the machines were busy, and the cure is to give each less to do.

### The collapse

On these machines plain `burst` collapsed, so `long-split` would have begun in a collapse, and was not run. The counters for each second give the order.

| Second | What rose | The loop |
|---|---|---|
| 1 | Pulls: 33 a second from each leaf, and 38 from each feeder | Threads wait for a core a third of the time, so frames that are only queued are taken for lost |
| 2 to 4 | Intakes' signings, from 2,900 to 16,400 a second, and their repairs to 3.5 MB/s | Each repair was signed again, on the thread that pushes |
| 4 | Intakes' sockets drop 4,000 datagrams a second, and then 12,000 | Asks for leases are lost with them |
| 5 to 7 | Short asks fall from 18,000 a second to 2,600, and full asks double. Pulls reach 130 a second on every server | Servers whose grants are late ask for themselves. 3,226 catch-ups began |
| 6 on | Each feeder changes 10 to 18 routes a second. Roles changed 3,250 times, and 397 links were judged anew | A slow host passes for a slow path or a thin link. A large message to a new peer goes as four fragments |

**Wrong guess.** I expected gossip and leases to be a large part of the traffic. In a simulated `lossy` on 1,000 servers, the push was 92% of the datagrams that a leaf got, and 83% of a feeder's.

**Left alone.** A path that has been idle for half a second gets fragments until it is probed again. A longer proof would save those, but a path that shrank meanwhile would then lose messages. The pulls were the cause.

**The placement** took a feeder to cost as much as 16 other servers, and it cost about 4. It now gives each machine 18 to 25.

## After the first changes

One machine now shows fewer pulls and less CPU, but it never showed the collapse. So:

3. Does `burst` hold on 4,000 servers with one check for a run, fewer pulls, signatures kept and roles by speed? What takes the intakes' threads now?
4. If it holds, does `long-split`, and what slows its catch-up?

## The proof

The second set showed no collapse, but many misses, on machines of which over a third lost much time to a hypervisor. Servers now take far fewer turns and checks, and catch-up yields more. So:

5. Do `lossy`, `burst`, `peak-failure` and `long-split` keep every promise on every sound machine? Only the full size has shown these misses.
