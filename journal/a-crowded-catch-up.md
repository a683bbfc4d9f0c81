# A crowded catch-up

**Problem.** `short.toml` on `crowded-europe` has 132 real servers read 100 MB each, on 32 cores. It took 14.9 s at best against a goal of 6, all 132 missed `fast`, and `accepts` failed.

## Where the cores went

52ce1356 on 31 Intel cores, by `perf record -a`, with `lto = "off"`. That setting also stops inlining inside a crate, so it overstates all small functions. The run took 17.4 s.

| During the catch-up | Cores |
|---|---|
| Bulk threads | 11.5 |
| Protocol threads | 11 |
| Intakes' other threads, and the harness | 4.5 |
| Idle, although threads were waiting | 3.5 |

A feeder's protocol thread ran for 11% of the time and waited for a core for 86%. The profile and the counters showed four things.

1. **The push is as large as the catch-up.** It took 14 to 16 cores whenever it could get them, and 11 or fewer when waiting made its turns longer.
2. **A seventh of the pieces went as four fragments each.** A path that had been idle for half a second had to prove its size again, and readers come back to a source with a whole window.
3. **SHA-256 was the largest single part** of a reader's work, at 120 of 1,300 ms, and about a sixth once the rest is inlined.
4. **The emulator made each hop in a city wait for a core twice.** A datagram waited out its 0.1 ms in the sender, which then had to wake again. That lag had a p95 of 32 ms.

## The roofline

| Limit | Seconds |
|---|---|
| One copy at 1 Gbit/s | 0.9 |
| Learning the goal, and the first chunks' way across the ocean and down | About 1.5 |
| 132 readers at 0.7 core-seconds, on the 20 cores that the push leaves | 4.6 |
| The same at 0.25, which is about what the kernel's calls, the tags, the hash and the gate take | 1.7 |

The last two rows each come on top of the second. So 6 s is about the limit at today's cost for a reader.

## Less work for a reader

These were built together. Each is judged by its own counter or symbols, on a leaf, for the whole backlog.

| Change | Before | After |
|---|---|---|
| A bulk path keeps its size for 30 s | 10,000 to 16,000 messages in fragments; 128,000 to 148,000 datagrams | About 1,000; 101,000 |
| An intake signs a chunk as a whole, by BLAKE3 | 102 to 112 ms of hashing, in checks of chunks | 44 |
| The gate copies a frame's purges in one loop | 72 to 78 ms to apply | 55 to 59 |
| A tag's second step is one block of AES, and a blob is not zeroed first | Not measured apart | |
| The bulk thread in all, with the longer turns below | 917 to 1,105 ms | 727 to 777 |

Those are the last two pairs of runs [below](#old-against-new). **The aim of a third was missed:** the saving is a quarter, and the rest of the profile is flat.

**The whole chunk's signature** covers the network, the stream, the chunk's bytes and its last frame's signature. An intake makes it only if that one signature proves every frame, which means that each frame names the one before.
So a reader takes each link from the next frame. If the signature is missing or false, it follows the links as before. A model that had not written it reviewed it, and found it sound.

## Who yields, and how

One build read its settings from a file (c075fa7b, taken out by 266aa4bd). It had the savings above and the emulator's mended hop. Each row is one run on 32 quiet AMD cores, with thin link-time optimisation, seed 1, the load cut to 60 s, and the logs in memory.
`accepts` held in all.

| The bulk thread | Its turns, ms apart | A reader's protocol turns | Catch-up, s | Miss | Europe's p95 meanwhile, ms | A leaf's bulk thread, ms |
|---|---|---|---|---|---|---|
| Niceness 5 | 4 | As ever | 9.9 | 0 | 91 | 930 |
| Niceness 5, and a member rests for eight times its wait for a core | 8 | As ever | 10.5 | 0 | 88 | 737 |
| **Niceness 5** | **8** | **12 ms apart** | **6.8** | 0 | 125 | 693 |
| With the rests | 8 | 12 ms apart | 7.7 | 0 | 127 | 680 |
| The idle class | 8 | 12 ms apart | 8.0 | 0 | 119 | 707 |
| Niceness 12 on members | 8 | 20 ms apart | 8.4 | **34** | 156 | 715 |

**Wrong guess:** that catch-up should yield more. The rests were a budget of CPU that would also work between control groups, which do not see each other's niceness. They and the idle class left cores unused, and gained fresh purges next to nothing.
What helped was to make the push cheaper: with turns 12 ms apart a leaf's thread took 3% of a core for 5, and a feeder's 10 for 14.

The kept rule has 10 ms, for some margin. It applies only while a server's bulk thread is downloading and wakes over 2 ms late, so a machine with cores to spare loses nothing. A server that only supplies others is not slowed, nor is an intake's push.
The cost is about 30 ms at p95 in the returning region, for as long as it reads. A far region has less to spare, and I did not try one. The simulator does not model the rule.

The emulator now lets datagrams wait in their receiver once a sender has woken 2 ms late. No delay is shortened. I did not measure that alone, so **some of the misses that ended may have been the lab's.**

## Old against new

e8cef07a and 8c62eb50 in turn, with full link-time optimisation and the whole of `short.toml`. The machine was not sound in any run.

| Seed | Build | Lost to the hypervisor | Catch-up, s | Miss | `accepts` | Europe's p95 meanwhile, ms |
|---|---|---|---|---|---|---|
| 811 | Old | 42% | Unfinished | 142 | Fails | 851 |
| | New | 46% | 16.8 | 142 | Fails | 335 |
| 812 | Old | 35% | 21.8 | 132 | Fails | 413 |
| | New | 36% | 13.0 | 135 | Holds | 274 |
| 813 | Old | 15% | 13.6 | 131 | Fails | 306 |
| | New | 18% | 9.1 | 0 | Holds | 128 |

52ce1356 and 74a9b80b then ran in turn on a sound machine, with thin link-time optimisation. The newer also has other changes to the push and routes. `accepts` held in all, and no check failed but those shown.

| `short.toml`, seeds 78477 to 78479 | Catch-up, s | Miss | Europe's p95 meanwhile, ms |
|---|---|---|---|
| Old | 11.9, 11.3, 10.6 | 112, 47, 60 | 255, 175, 201 |
| New | **8.2, 8.1, 8.4** | 0, 0, 0 | 114, 125, 114 |

**The goal of 6 s is missed.** The trial's 6.8 s was one run on another machine, with turns 12 ms apart whether or not a thread woke late. I did not trace the difference.

Each run was followed by `large --servers 40` with the same seed.

| `large` | Miss | Lose their lease | p95 (floors 97, 87, 84) | p99.9, ms | Leaf; relay; feeder, % of a core | Intakes' busiest thread, % | MB/s for each server: usual; burst |
|---|---|---|---|---|---|---|---|
| Old | 3, 3, 1 | 0, 0, 1, which fails `not-hiding` | 117, 110, 101 | 9,984, 4,301, 9,344 | 6.7 to 7.2; 12.8 to 13.4; 26 to 30 | 46, 44, 41 | 3.1 to 3.2; 10.8 to 10.9 |
| New | 1, 3, 0 | 0, 0, 0 | 115, 114, 98 | 7,450, 1,184, 3,328 | 5.9 to 6.6; 10.0 to 10.9; 24 to 30 | 46, 43, 36 | 2.5 to 2.6; 7.8 to 8.7 |

## Not built

| Option | Why not |
|---|---|
| Datagrams of 9,000 bytes in a city | It would divide the cost for each datagram by seven, but rests on jumbo frames that the lab's world does not promise |
| SHA-256 of sixteen frames at once | It needs no new signature, but I know of no kept library for it |
| An idle thread that hands over to an ordinary one when it starves | It may hold the shared gate's lock meanwhile, and the idle class lost anyway |

The [needless fetch](where-the-time-goes.md#what-stands-in-the-way) did not come again, in sixteen runs of that test's scenario at a load of about 75, or in any run here. It is still untraced.

## A second attempt at 6 s

**The goal is still missed, and nothing was kept.** Unchanged code took 7.0 to 8.0 s. The trials are f949350d and 09ba3ca1, and the commit after each takes it out.

All runs are on 32 AMD cores with thin link-time optimisation, and no server missed in any. The trials had the load cut to 55 or 56 s, and ran on three machines with various seeds.
**A fresh machine's first run took 9.2, 10.1 and 9.5 s,** with 840 to 930 ms on a leaf's bulk thread where later runs had 600 to 730. Those three are left out below.

| Nodes' files | Trial | Catch-up, s |
|---|---|---|
| On the disk | None | 7.0 |
| | Protocol turns 12 ms apart, whether or not a thread wakes late | 9.6, in which nine readers in ten took 7.3 |
| | That, and on servers that only supply others | 7.0 |
| | Always 16 ms apart | 7.3 |
| | 12 ms apart, and the bulk thread's 16 or 24 ms, in five variants | 7.3, 7.6, 7.6, 7.3, 7.7 |
| | Always 12 ms apart, and two sources in place of five | 8.5 |
| In memory | None | 7.0, 7.5 |
| | A feeder's bulk thread at niceness 1 | 7.0, 6.6 |
| | A reader with nothing to fetch asks eight neighbours in a round, for two | **5.9,** 6.7 |
| | Both | 8.1 |

So wider turns gain nothing more. The earlier trial's 6.8 s had its files in memory, and is within what machines differ by.

The last readers' logs showed two waits. News of a chunk took half a second to cross a host of 28 readers. And a late reader waited up to 0.7 s for others' turns at its last chunk, on an idle machine.
I built the further asks, with an endgame in which the last 64th of the chunks waits for no neighbour. It ran in turn with 2d8fd919, on the whole of `short.toml`, with files on the disk, after a run to warm the machine.

| Seeds 91301 to 91303 | Catch-up, s | Europe's p95 meanwhile, ms |
|---|---|---|
| 2d8fd919 | 7.4, 7.0, 8.0 | 115, 109, 120 |
| With both | 7.3, 7.6, 8.5 | 119, 113, 121 |

**Wrong guess:** that the 5.9 s was the asks' doing. Two runs could not show that.

| Where 7 s go | |
|---|---|
| Until the cores are full | About 1 s. Readers begin after 0.3 s |
| The readers' 85 core-seconds | 5.2 s, on 16.5 cores. Protocol threads have 6.5, the intakes 4, and the servers' other threads 1. The rest is the harness's, or idle |
| From the median reader to the last | 0.4 to 0.6 s in most runs |

So 6 s needs about a seventh less work for each reader, and no long tail. That profile is flat: the kernel has 29%, the gate 9, copies 7 and the packets' tags about 9.

## Tests that 23fc18e8 fails

That commit passed both crowded simulations in `crowded.rs`, so they now have fewer cores. Each build ran its own simulator, at its own prices. **No test guards the crowded case on real processes.**

| Cores for 20 servers | Servers that miss, of 45: 23fc18e8 | The new code |
|---|---|---|
| Burst, 1.5 | 0, 0 | |
| **Burst, 1** | 1, 18, 32 | 0 in eight seeds |
| Catch-up, 2.4 | 0 | |
| **Catch-up, 2** | 27, 23, 31, 19 | 0 in eight seeds, on the build with the endgame |
| Catch-up, 1.5 | 30, 30, 38, 35 | 0, 5, 12, 1, 0, 0, 0, 0 |

## What still misses in the simulator

These ran once each at 25c18b2e, with seed 7, except the last row.

| Run | Servers that miss | Notes |
|---|---|---|
| `burst --servers 600 --seconds 8 --group 20 --cores 1.5` | 0 | |
| The same with `--cores 1` | **25,** in London and Singapore, with p95 up to 160.5 ms | By the probe, a late purge waited 20 ms for a core, 11 for its signature and 7 in a socket. By the roles' means, two feeders and 18 leaves need 0.96 of a core |
| `starved-fifth`, 400 servers | 2, both on a starved machine | |
| The same at d6cab175 | 18, all in cities with a starved machine. I did not check each one's own | 75 lost their lease, and all of those were starved. So `not-hiding` still fails |

`crowded-large` on 60 servers missed on a sound machine in three seeds of twelve. I traced two. Their late purges waited 138 and 232 ms for pulls, after a cable cut and on a thin link, and 0.1 ms for a core.
So its test still expects a failure, though crowding is no longer the cause.
