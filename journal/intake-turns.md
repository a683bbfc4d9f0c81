# An intake's protocol thread with 4,000 servers

**Problem.** On 4,000 real servers the thread was 67 to 75% busy at 3,000 purges a second, and full in a burst. Its sockets then overflowed, leases lapsed, and the
world collapsed. The goal is under 40% in a burst, with no storm of repairs or leases able to delay a purge.

## Where the time went

This is Washington in `lossy`, in percent of a core, on a build without link-time optimisation. It took in 11,000 datagrams a second and sent 15,800.

| Work | Percent | How it is known |
|---|---|---|
| `sendmmsg` | 9 | Timed |
| Short and full asks | 5.6 | Timed |
| Signing: 3,200 a second, of which 440 were new frames. In the burst, up to 29% | 4.5 | Timed |
| The status of every server, which the daemon's own loops asked for about eight times a second | About 4.5 | `perf` |
| Sleeping and waking, 1,750 times a second | 2.9 | Timed |
| All else | 48 | No function has over 4 |

With no load it was still 29%. So there is no one cause. About 20 µs go on each datagram, most of them cache misses.

## What was changed, and what each gains alone

| Change | Alone |
|---|---|
| **Keep each signature that the intake makes, and sign only a chunk's last frame, on the bulk thread** | Washington's signing fell from 4.5% to 0.9 in `lossy`. The simulated test after 17 s of heavy loss passes at the usual prices, on the four seeds that it now runs |
| **Sign only the last frame of a seal** | Simulated at 300,000 a second: 741 → 464 signings a second at the mean intake, and p95 119.9 → 120.1 ms. Signing every fourth frame too gave 535, and a fifth more trains, since the datagrams' lengths then differ |
| **Input starts a turn at most once a millisecond, where a majority is far** | Simulated `lossy`, 200 servers: 2,251 → 1,074 turns a second, the busiest thread 67 → 49%, and acknowledgements 97.0 / 163.8 → 97.3 / 165.1 ms. Half a millisecond gave 58%. A real thread that is busy had already slowed to 1,750 turns, so it gains less |
| **A thread that calls `sendmmsg`** | See below |
| **Records wait up to 8 ms for each other, by a quarter of the nearest witness's lead on a majority** | In the brief's world a batch has up to eight times as many records. Not timed alone |
| **A brief status for the daemon's loops, one walk of the leaseholders for each count, and one encoding of a message for all intakes** | Not timed alone |
| **Open waits rest in a queue of their publisher's own** | 8,000 waits during a change of origin, one run each: the thread took 92%, and now 28. Another publisher's acknowledgements took 0.34 s, and now 0.07 |

All but the sender thread and the last frame of a seal then ran on 4,000 servers, with changes to the push and to repair. Washington took 53% in `lossy`, 61% in the burst,
and 26% with no load. About 10 of the burst's points were `sendmmsg`, which has since moved.
The later proof at 78ad2b56, with link-time optimisation and more changes to the push, gave 36%.

### The sender thread

`bench burst --servers 20 --seconds 8`, in turn, on twelve cores that other work kept 90% busy. Percent of a core, and ms.

| | Protocol thread, mean | The busiest intake's | Sender | Acknowledgement, p50 | p95 |
|---|---|---|---|---|---|
| Before all these changes | 25.1, 25.7, 24.6 | 37, 35, 32 | | 258, 135, 103 | 1,501, 263, 137 |
| Without it | 28.4, 26.8, 27.2 | 34, 34, 35 | | 114, 104, 98 | 205, 149, 123 |
| **With it** | 25.0, 25.0, 24.1 | 30, 30, 29 | 4.4 | 103, 95, 97 | 132, 120, 121 |

The process takes about two points more in all. So servers, which share their cores with readers, have none.

The second row's mean is above the first's, although it has fewer turns and datagrams. That is not explained. It has other changes too, each hash took half as long again, and the profile is flat.

### Three intakes and six servers

`bench lossy --intakes washington,frankfurt,tokyo --servers 6 --seconds 6`, in turn, on eight shared cores. The later build has the release's other changes too.

| | Protocol thread | The whole process | Turns a second | Acknowledgement, p50 |
|---|---|---|---|---|
| Before | 40, 38, 40 | 82, 80, 81 | 2,600 to 2,800 | 110, 111, 109 |
| After | 29, 28, 33 | 75, 72, 86 | 800 to 1,000 | 112, 111, 117 |

Here the nearest witness is also the majority, so records gather no longer than before, and spooling them takes 11 to 14%.

## Leases: a second thread, or bounded work

| Option | Verdict |
|---|---|
| A thread for leases | Not built. A grant must demand what has been reported, and enrol its holder before the next report leaves, so the two threads would share the holders under a lock. The count of servers, holds and origin leases all feed receipts too. It would move an estimated 12 to 15 points |
| A budget of asks a second | Not built. Dropped asks turn into full ones, which cost eight times as much |
| **A queue, of which each turn takes about 0.4 ms after it has sealed, pushed and acknowledged** | Chosen. Leases may take all spare time, and delay a purge by one slice. The rules of leases already allow for any delay or loss |

A storm still costs its decoding, and can still fill the thread with work that waits. Repairs have a budget of their own.

## Acknowledgements

Votes and records no longer wait for the receiver's beat. That had been the suspect in [witnesses](witnesses.md), but a busy thread reads patient datagrams in every turn anyway.
It now matters, since turns are fewer. It was not measured at 500,000 a second.

A commit every 2 ms in place of 4 took 0.9 ms off the simulated median and 1.5 off p95, for 3% more of the thread and twice the syncs. It was not kept, since the thread has little to spare.
So 95 / 150 ms is missed: 200 simulated servers gave 97 / 165, and 97 / 168 before. On 1,000 servers it is 98 / 155, and receipts take 410 ms at p95 against a goal of 400.
With fewer cities the far intakes have fewer detours.

## Left

- An intake pushes 13,000 datagrams a second in a burst, and exchanges 3,000 votes.
- Each ask and glimpse looks its server up in three to five tables. One record for each process would save about three points.
- A receipt that is not done counts every server, so a publisher who polls thousands of times a second can still load the thread.
- The search for silent holders of origin leases, and a full status, each walk the fleet in one turn.

## In the large world's burst

The goal there is under 50%. A profile of a real intake that took 420,000 purges a second, with three intakes and three servers, gave these shares of its protocol thread.

| Work | Percent |
|---|---|
| Sleeping, and waking other threads | 28 |
| Records for witnesses: gathering, proving and sending | 14 |
| The push: batches, sums and seals | 13 |
| Input, with the lab's emulator | 13 |
| Sealing, hashing and signing its own frames | 8 |

No function had over 5, the kernel's switches aside. Three things were done twice, and are now done once: each piece's proof, for its two witnesses; each own frame's hash; and the growth of a batch's buffer.
Hashes fell from 25,000 a second to 17,000. These runs were in turn, with test builds, on eight cores of a busy machine. The changes were not timed apart.

| Percent of a core | Before | After |
|---|---|---|
| Each piece also sealed once, and sent to both witnesses in turn | 35.3, 34.9, 36.0 | 29.1, 32.3, 30.3 |
| **One witness gets its whole train first** | 29.4, 30.7, 28.2 | 27.7, 26.8, 24.0 |

The first form lost, because a full link then spoilt both copies. It carried 48 large records in a test where the second carries 97.

Skipping the check of an intake's own tags would save one more hash for each frame. It was not done, since that check also goes by the fence, and I had not shown it to be needless.
Moving the push or the witnesses to threads of their own was not tried. [The whole world](20000-servers.md) has what the thread takes now.

### A storm of retries

Once the simulator sent records, the test of 17 s at 90% loss failed. Each millisecond's batch was retried to all six intakes for over two seconds, and the pace never fell, since only long batches tell of a full link.
Now a batch that is not busy gathers for 32 ms more, while any short one has failed twice.

| Seed 2 | Washington's messages between intakes, a second | Late purges |
|---|---|---|
| No witnesses in the simulator | | 235 |
| With them | 18,900 | 5,539 |
| **With longer batches** | 3,200 | 345. Seeds 0, 1 and 3 had 0, 271 and 556 |

A budget for retries was not tried. It would leave as many batches to be retried after the heal.
