# Repair and catch-up when cores are short

**Problem.** On 4,000 real servers a burst, or a heal, made late nodes do more work. In the first seconds of the burst a leaf sent 33 pulls a second, each of which brought about 5 kB, and about nine tenths of that was duplicates.
Intakes sent 2 to 3.5 MB/s of repairs. Their sockets then overflowed, leases lapsed, and 3,200 catch-ups began.

**Wrong guess:** that the rise from 800 to 4,000 datagrams a second in `long-split` showed a storm in the whole world. It is a mean over all servers, and the backlog alone is about half of it.

## The loops

| A node that was late | Now |
|---|---|
| Pulled what lay in its own socket, and asked again before it had read the answer | A wait ends only when all that came during it has been read. No catch-up begins while 100 ms are unread |
| Answered each of the retries that had gathered in its socket | It sends an asker nothing twice for pulls that waited together. After 20 ms it sends only the newest 64 frames of a span |
| Was probed by all its children 2 ms after each promised packet. Every probe brought all newer frames, and the backoff counted it as one | A probe is needless if the parent is heard within 32 ms. Each such probe lengthens the waits by half and 2 ms, and each quarter second takes a fifth off |
| Spent its repair budget on whoever came first | Backlogs leave half of the burst to short gaps, and each answer is charged a whole datagram |
| Pushed on two seconds of backlog after a heal, ahead of fresh frames | It pushes on half a second |
| Sifted up to 16 MiB of chunks in one turn, if it was an intake or wary | One chunk a turn, after the push. This was not measured alone |

## What each gains

The builds already checked one signature for each run. Each cell is one simulated run. *Burst* is 3 s on 100 servers of `crowded-europe`, 20 to 1.8 cores, where one slow machine is overloaded whatever repair does.

| Burst | Pulls | Repair, MB | p95, ms |
|---|---|---|---|
| None of these | 12,867 | 18.3 | 938 |
| Waits go by the input | 10,640 | 11.5 | 906 |
| And the source's rules | 9,964 | 11.8 | 832 |
| And longer waits after needless probes | 11,594 | 14.1 | 877 |

So the simulator credits only the first. Its threads wake in 0.1 ms, and real ones waited for a core a quarter of the time. Thirty real servers with three intakes on four cores, two seeds each, say the opposite:

| Real | Pulls a second, each server | Repair, kB/s | p95, ms |
|---|---|---|---|
| None of these | 28, 37 | 101, 222 | 1,078, 890 |
| The first two | 28, 43 | 108, 171 | 757, 938 |
| **All three** | 12, 11 | 68, 57 | 626, 957 |

Those cores were far too few, and the latencies are noise. On 150 simulated servers with a core each, the longer waits cost nothing: p99.9 went from 134.3 to 132.7 ms in `burst`, and from 146.6 to 145.9 in `stalls`.
On 4,000 real servers the burst then did not collapse, with other changes beside these, but a leaf still sent 34 pulls a second.

*Heal* cuts Europe off for 8 s at 41,000 purges a second, with 80 servers, 20 to 2.8 cores.

| Heal | Repair, MB | p95 / p99.9, ms | Miss | Catch-up, s |
|---|---|---|---|---|
| None of these | 115 | 170 / 416 | 39 | 5.5 |
| The three above | 23 | 115 / 222 | 13 | 3.8 |

How much backlog to push on was tried on 45 servers, 20 to 2.4 cores, with seeds 0 and 1. The second has a slow machine. The former code had 32 misses in each.

| Pushed on up to an age of | p95, ms | Miss |
|---|---|---|
| 2 s | 127, 200 | 15, 18 |
| 0.95 s | 107, 133 | 0, 15 |
| **0.5 s** | 103, 129 | 0, 6 |
| 0.25 s | 100, 136 | 0, 14 |

Ending the *pulls* of a backlog at 0.95 s as well did no better, and would lose purges that can still be on time.

## A source's own link

Each reader keeps 2 ms of queue on a link that it fills. If an intake's link carries less than `catch_up_root_mbit_s`, as the real runs' tunnels did, a region's readers together delay its push to the whole world.
So a request now says whether the last answer met over 8 ms of queue, and a source slows down while three in four say so. The transport's test has 40 readers, 80 ms away, on a link of 200 Mbit/s.

| Cut; growth in each 100 ms | Queue at p90, ms | Link used |
|---|---|---|
| None | 142 | 100% |
| 1/8; 1/16 | 60 | 85% |
| 1/8; 1/32 | 23 | 74% |
| 1/4; 1/16 | 33 | 77% |
| **1/4; 1/32** | 9 | 69% |

The first version counted the line at the source as a queue, and so stayed at its least rate.

In the simulator, 100 servers were healed behind American links of 50 Mbit/s, with the intakes' limit at 125. North America's p95 rose by 32 ms without the rule, and by 6 with it. Catch-up took 3.1 and 4.2 s.
Those builds also differ in the push. With three times those rates, catch-up was over in 2 s, and the rule gained nothing: it needs about half a second to act.

## What is left

`crowded-split` on the 142 servers of `crowded-europe`, seed 1, with the other changes to the push:

| | Repair, MB | Miss on sound machines | London's p95, ms | Catch-up, s |
|---|---|---|---|---|
| Before | 1,217 | 38 | 11,238 | 23.9 |
| After | 167 | 0 | 206 | **22.9** |

So fresh purges are spared, and the goal of 10 s is missed as widely as before.

## Unsigned chunks

Outlines served release 0.5.0, whose logs signed nothing, and are gone. Only a rekey or a liar now leaves a chunk unsigned, and the logs always sign.

**Wrong guess:** that the quarantine's overflow, which makes an edge wary, would be enough to send it to the logs. A slow reader fetched the same few waiting chunks for ever, and never filled it.
So the worker counts unsigned bytes, repeats included, and prefers the logs after 2 MiB. It then goes strictly backwards, so that with no log in reach each chunk proves the next.

## Catch-up's own cost

A profile of 14 real edges, each with a million keys, that read 1.6 million purges in 40,000 frames, without link-time optimisation, on a busy machine:

| Part | ms on each edge |
|---|---|
| The gate | 52 |
| The kernel | 46 |
| SHA-256; tags; signatures | 25; 23; 6 |
| Copies and allocation | 30 |
| The rest, in parts of under 9 each | 112 |

The worker now writes the frames of each 100 ms to the gate in one call. In runs in turn, applying took 77 and 63 ms before and 54 after, and the whole thread 263 and 213 ms before and 241 after.
The profile is as flat as it [was](catch-up-on-full-cores.md#five-small-savings), and **the roofline is no nearer.** On the 4,000 real servers a seventh of the bulk thread was in page faults and zeroing, for the 16 MiB of chunks that each edge keeps.

`on_a_link_too_thin_the_caches_are_kept_until_it_is_mended` failed in one build: its server was unconfirmed 5 s after the link was mended. Four other builds and eight seeds of a shorter form took 1.4 to 2 s, and the test passes again. I did not find the cause.
