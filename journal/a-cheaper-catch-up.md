# A cheaper catch-up

**Problem.** After `long-split` the last server took 15 s on a limit of 0.9, and fresh purges were late meanwhile. Under a flood, servers began one short download after another.

**A reader now takes about a quarter less CPU. No large factor was found, and the roofline is still over three times away.** All builds here lack link-time optimisation, which would win back some of the same calls. I did not measure with it.

## The rig

`busy.toml` ran on one machine, with five intakes outside Europe and 20 real servers in Frankfurt. Those shared four cores, and had a million keys each. The backlog was 12 million purges in 96,000 frames, or 100 MB.
The whole of `long-split` gave about as many chunks, 380, so the short scenario stands for it. `perf` had only the timer, so the figures are CPU time and not instructions.

## The roofline for a machine of 20 servers

Each server takes in the 100 MB, and sends 111 on average at 10% loss. So the machine moves **4.2 GB through its sockets, in about 4 million datagrams**, although only one copy crosses its link.

| Ms on a bulk thread, seed 6 | Before | After | Needed, by estimate |
|---|---|---|---|
| The gate | 158 | 86 | 35 |
| The kernel's sockets, copies and wake-ups | 141 | 114 | 45 |
| Copies | 81 | 30 | 20 |
| Datagrams' tags | 78 | 70 | 30 |
| Encoding, decoding and each frame's records | 68 | 19 | |
| The swarm, the transport and the runtime | 63 | 54 | |
| Page faults and zeroing | 57 | 42 | |
| BLAKE3, CRC and signatures | 44 | 36 | 36 |
| The emulator | 41 | 31 | |
| The rest | 86 | 60 | |
| In all | 817 | 542 | 170 |

Parts that I did not touch fell by up to a fifth in this pair, so it flatters the change.

The push and the readers' revalidations take 1.1 of the four cores. The other 2.9 need 1.2 s at the roofline, and 4.3 s at today's 0.62 core-seconds each. **So the limit here is the processor, and not the link.**
About 2 s come before the cores are full, in which servers learn their goal and the first chunks cross the ocean. The simulator, with a core for each thread, takes 3.3 s in all.

## Old against new

| Seed | Build | A bulk thread, ms | Catch-up, s | Europe's p95 meanwhile, ms | Miss, of 21 |
|---|---|---|---|---|---|
| 1, 2, 3, 4 | e71043dd | 944, 920, 917, 821 | 8.4, 9.4, 8.7, 7.7 | 184, 119, 112, 112 | 21, 1, 0, 0 |
| 3, 4, 5 | All but the last change | 745, 720, 702 | 7.4, 7.4, 10.4 | 112, 114, 167 | 0, 0, 18 |
| 5 | All | 713 | 10.8 | 197 | 21 |
| 6, 7, 8, in turn with the next | e71043dd | 885, 778, 849 | 9.3, 12.9, 9.9 | 137, 1,235, 132 | 0, 21, 0 |
| 6, 7, 8 | All | **592, 677, 618** | 6.4, 10.8, 10.5 | 111, 266, 198 | 0, 21, 20 |

Other work came and went on those cores. I saw compilers there in seed 5, and infer the same of 7 and 8. **So only the CPU is comparable, and these runs do not show that fresh purges are unharmed.**
Runs whose load generator starved, or in which the whole machine did, are left out.

## What each change gains

They were built together. Each is judged by its own symbols, over three old and three new profiles.

| Change | Before, ms | After |
|---|---|---|
| The gate's reads overlap, and frames are not flattened | 154 to 167 | 107 to 111 |
| One header for a train at each end, and one decoding of a chunk's frames for three | 46 to 53 | 15 |
| The next piece is prefetched at both ends, and single bytes are pushed and not copied | 68 to 79 | 30 to 42, and about 12 in the transport |
| A batch of frames writes its counters and its trace once, and a frame's small functions are inlined | 21 to 23 | 7 to 8 |
| The emulator reads its clock again before it holds a datagram | 40 to 43 | 36 to 38 |
| A chunk is applied as soon as it is checked, while it is in the processor's cache. One profile of each | 18 to read its frames' links | 4 |

**The gate's reads did not overlap.** The processor seems to drop most of 160 prefetches in a row. The loop that followed stored to a place that depended on what it had read, and half of the function's time lay on that read. Now one loop only reads.
The ledger had the same fault. The lab's edges never open one, but every agent has it, and there it costs several times all the rest of the gate.

| `cargo bench -p larkspur-gate -- catch-up`, ms of CPU, in turn | Before | After |
|---|---|---|
| One gate | 194, 159, 154 | 142, 107, 112 |
| Ten gates that take turns of a chunk | 339, 209, 288 | 242, 180, 196 |
| The same in turns of sixteen chunks | | 131, 133, 135 |
| Four gates with ledgers | 1,369, 1,012, 1,076 | 709, 640, 666 |

## Downloads that were not needed

Forty real servers on one busy core began 148 downloads in a run of 20 s, half of them under 0.7 s. Chunks brought 2% of their frames. A gap that repair does not touch for 300 ms begins a download, and frames that queue behind a busy parent look the same.

| Option | Verdict |
|---|---|
| Always wait longer | Not built. A gap that only chunks can fill would then break the second that is promised |
| Wait longer after every download | Not built, for the same reason |
| **Double the wait, up to 2.4 s, after a brief download that brought under half of its gap** | Chosen. A useful download or 10 s restore it. Intakes never wait longer |

In the scripted test each of six servers began ten downloads in ten stalls, and now at most three. **I could not show the gain on real processes.** On quiet cores the city either kept up, with no download, or collapsed into long ones.
One such pair had 57 downloads before and 40 after, with the same p95 of 8.5 s.

In 60 seeds of the simulator's 17 s at 90% loss, late acknowledgements averaged 356 before and 329 after. Each build had one seed with over 3,000.

## After a pause

A woken server read its old socket, which moved its prefix. Its long gap then passed for one that was being filled, for 900 ms. Filling now counts as steady only if it began near a goal that is still trusted.

| Ten or eleven real servers wake after 12 s, seeds 3 to 5 | Begin 0.5 s or more after the first | Catch-up, s |
|---|---|---|
| Before | 5, 9, 9 | 1.4, 1.5, 1.4 |
| After | 0, 0, 0 | 1.5 on a starved machine, 0.6, 0.7 |

Those runs had a first form of the rule, which asked only for a goal and an empty socket. A repair that came just after the goal would have passed it.

## What failed, and what was not built

| Option | Why not |
|---|---|
| The same tag from RustCrypto's `ghash` and `aes` | 700 ns for a full datagram in a loop, against about 400 in place today |
| Only tightening the gate's loops | 301 to 262 ms with ten gates. The wait for memory stayed |
| Applying many chunks at once | A third off the gate at sixteen chunks, as above. That is 0.3 s of them, and the gain would be 5% of the thread |
| Sharing chunks through a file, or large datagrams on loopback | **The only large factor that I see,** since it removes the sockets and the tags. But it escapes the lab's loss, and gains nothing where each server has its own machine |
| New prices for the simulator | Its prices put this download at about 740 ms, which is already near what I measured afterwards |

**Wrong guesses:** that the real `long-split` has many times as many frames, and so another profile; and that the bulk thread often holds the gate's lock for recent purges, which was 0.01% of the samples.

**What stands in the way** is the flat rest: the kernel, the tags and the transport are paid for each datagram that each of the 20 servers sends or takes.
