# Catch-up on full cores

**Problem.** On [1,000 real servers](catch-up-on-many-machines.md) the last edge took 33.5 and 35 s. The slowest machines seemed to take four to seven copies of the backlog, so the plan was to make a host take one by construction.

## The copies were not the cause

That count was wrong. The log's `feeders_kb` includes a feeder on the same host, and the slowest machines also held two cities each. The worst took about two copies for one city, and most took 1.0 to 1.2.

Its logs showed something else. It was 73% busy before the heal brought back the loss and its European servers' push, and 95 to 100% afterwards. A chunk from a neighbour **on the same host** took up to 7.5 s.
One edge there had 48 MB after 31 s, and took the last 64 MB in 3 s once the load had ended.

So the bulk threads had next to no core, and used that badly:

1. **At niceness 10 a thread gets a tenth of what one rival gets.** On a full machine that is all it gets.
2. **Waits for a core passed for queues.** A turn read the clock, planned, and sent at its end. If it lost its core in between, the path looked congested. So did a source that took over 30 ms to run.
3. **A slow flow asked for short trains,** of 4 ms of its own rate. So each byte cost more just when there was least to spend.

## A reproduction on one machine

`benchmarks/catch-up/machines.py` puts 15 real edges on five network namespaces, with one core each. Traffic between them passes through a tunnel in user space on that core, and other work takes 62, 45, 10, 45 and 10% of it.
The backlog is 100 MB, the loss 10%, and each cache has a million keys. The old build took **27.5 s**, and the slowest machine took one copy.

| On the busiest core, during the catch-up | Share | Core-seconds for the backlog |
|---|---|---|
| Other work, the push and the harness | 82% | |
| The tunnel | 10% | About 1.5 |
| Three bulk threads | 6% | 3.2, or 0.6 at the [roofline](catch-up-as-a-swarm.md#the-roofline) |

With only the idle time, that machine needs 26 s, and would need 12 s at the roofline. **No saving could reach 10 s without a larger share.**

## What each change gains

Four such rigs ran side by side on 32 otherwise idle cores, three times for each build in turn, without link-time optimisation. Each cell has the last edge's time, and then Europe's p95 for fresh purges meanwhile.
The hypervisor withheld 38 and 26 core-seconds in the old transport's first two runs, and 1 to 7 in the others. So its third is the fair one.

| The bulk thread | The old transport | The new one |
|---|---|---|
| Niceness 10 | 30.5, 28.0, 22.7 s; 1,235, 1,245, 141 ms | 20.6, 23.6, 17.2 s; 221, 530, 99 ms |
| **Niceness 3** | 22.8, 17.7, 16.7 s; 1,338, 640, 138 ms | **12.1, 14.1, 10.9 s; 109, 155, 131 ms** |
| And a time slice of 8 ms | 22.6, 18.0, 15.1 s; 2,330, 184, 200 ms | 11.7, 14.6, 12.5 s; 115, 214, 231 ms |
| Niceness 0, and that slice | 28 to 29 s; 707 to 4,096 ms | 29 s; 976 to 2,317 ms |

The share alone gains about a quarter, the transport alone a quarter, and both together a half. With the chosen row, 1, 0 and 0 of 16 servers missed `fast`.
The share is taken from other work: an edge's HTTP threads lose up to a third of one core while it catches up. They are asking the origin about every read until then.

**Wrong guess:** that a long time slice would protect the push, since Linux lets a waking thread with a shorter one take the core. Fresh purges were later in all three runs, and it is out.
At niceness 0 some servers lost the push for about 20 s, in five runs of six. I did not find out why, and that row always had the same eight cores.

"The new one" is these, which were not measured apart:

| Change | Why |
|---|---|
| The clock is read as each train leaves, and just before requests do | A stall then spoils one sample, and the least of 10 to 20 ms of them counts |
| A source says whether its rate held a request up | Only that is a line. A wait for a core or a disk is covered by the window, up to 512 pieces |
| Only sources behind a queue divide a reader's share | Five neighbours on the host left each far source a small part of it |
| A train is 2 ms of the link's capacity, and lost pieces ride with fresh ones | Fewer requests and system calls |
| A probe allows for the longest recent answer | Busy sources were probed, and then given up |
| A turn empties the socket, at most every 4 ms | A tunnel cuts trains up, so each 32 datagrams had a turn of their own |
| Wanted chunks are a flat list | A plan went from 11 to 3 ms for each edge and catch-up, and about 30 in the tree itself went |
| The tag's keys are derived once | About 90 to 70 ms. I had expected it to fall to a third, but much of it is the first touch of the bytes |
| The spool has one thread, at the usual priority | Each job waited for a starved thread, and writes were left out meanwhile |

The first version locked a full queue in. After a flood, readers took its 60 ms for a longer path, saw no queue, and so kept it full. Heavy loss now refutes a longer path. The flood's test passed on twelve seeds with that, and failed on the ninth without.

## On real machines again

The same 1,000 servers, at 6b296e10 with thin link-time optimisation, one run. Readers' p50 and p90 were **7.2 and 11.5 s**, against 12.3 and 25.2, and Europe's slowest machine took 13.7 s.
The run proves no promise, since another bug made 42 edges empty their caches and read nothing.

What was left was the way in. London's members sat with nothing to fetch, while its feeders brought in 3 to 10 MB/s each.

| Option | Verdict |
|---|---|
| Feeders and seeders take equal turns at other cities | Not built. Feeders would then have most chunks late, and they are the only sources that other cities know |
| **Seeders take the turns after the feeders'** | Chosen. It is the existing rule with six more peers. If both fetch a chunk, the seeder's host needed it anyway |

In the crate's test a city's feeders get a core every 200 ms. Their members took 10.2 s, and now 7.7, of which the last three go to those on the feeders' hosts. A sound city takes 1.6.
Feeders name no such peers on a link of under 120 Mbit/s, where ten readers would only make five times the queue.

With that, at 7d01a60d, 1,000 real servers took 12.7 s with one miss of `fast`, and the first run on 4,000 took 11.8 s with none. [Catch-up on many machines](catch-up-on-many-machines.md) has every run.

## What it costs on one crowded machine

`short.toml` on `crowded-europe`, with four readers to each of 32 cores. The builds ran in turn, without link-time optimisation. The new one also has the new push and leases, and lacks the first wait of the next table.

| Seed | 7ca5a55e: catch-up, misses of `fast`, Europe's p95 meanwhile | Now |
|---|---|---|
| 41 | 18.7 s, 1, 135 ms, on a starved host | 10.2 s, 1, 142 ms |
| 42 | 12.7 s, 0, 73 ms | 11.3 s, **37**, 199 ms |
| 43 | 12.9 s, 0, 72 ms | 9.4 s, 1, 136 ms |

**The goal of 6 s is missed, and fresh purges are later than they were.** The push alone takes over half of that machine, so 132 readers at 0.8 core-seconds need 7 s of the rest.
The likely cause of the lateness is the niceness: four readers on a core now outweigh two of the push's threads, where the real machines had one or two readers to a core. Longer trains or the new push could be it too, and I did not try them apart.
A niceness of 5 to 7 is the next thing to try, on both kinds of machine.

## Which waits are still needed

Each was switched off in turn, in the crate's tests. A host whose servers get a core every 50, 100 and 200 ms takes 1.06, 1.06 and 1.15 copies with all of them.

| Without | Copies | Verdict |
|---|---|---|
| A first claim restarting the wait | 1.04, 1.10, 1.15 | It could go. It stays because the runs on real machines had it |
| Head starts that grow with a host's wait for a core | 1.15, 1.56, 2.50 | Kept |
| A member's wait for seeders that it does not know | 1.07, 1.14, 1.17, and feeders send 7% more | Kept |
| 40 head starts for a holder on the host, in place of 8 | No change | Kept. The tests' backlog is a fifth of the real one, and is read before 8 have passed |

So one copy for each host still rests on turns. Forbidding any fetch from outside while a neighbour has the chunk would hold by construction, but then one slow neighbour could hold a reader for as long as it liked.

## What was not built

| Option | Why not |
|---|---|
| Sharing chunks on a host through a file | It would save about half of each edge's work, but only where servers share a host, and it would escape the lab's loss |
| Hashing once for each host | Each edge would have to trust a neighbour |
| The kernel's TCP inside a city | The emulator cannot apply its loss to it, and the simulator cannot run it |
| Larger datagrams on loopback | A gain only in the lab |

**Nothing here applies only to servers that share a host.** Every piece still crosses a socket and the emulator, with its loss and its 1 Gbit/s. A server alone on a busy machine gains the share and the transport alike.

## The roofline is still far off

Milliseconds on an edge's bulk thread, from profiles of the reproduction. The second also has thin link-time optimisation, without which it was about 835.

| Part | Before | After | Needed |
|---|---|---|---|
| The kernel, which here cuts each train up for the tunnel | 338 | 244 | 40 |
| SHA-256 | 75 | 72 | 72 |
| The gate | 78 | 80 | 20 |
| Tags | 90 | 70 | 30 |
| Copies and zeroing | 79 | 57 | 20 |
| The rest, with the emulator | 391 | 216 | |
| In all | 1,051 | 739 | 180 |

Turns of 8 ms in place of 4 saved nothing measurable. The next steps would each save under a tenth: one header and one tag for a train, sealing in place, and pooled buffers.

## Five small savings

None changes a datagram. `perf record -g` followed the reproduction's 15 edges, with `--busy 0 0 0 0 0` and thin link-time optimisation, twice for each build in turn.
Other work filled the machine, so the same SHA-256 took 54 to 84 ms. Each figure is therefore scaled to a run in which that took 72. The five were built together, and each is judged by the code that it touches.

| Change | What is counted | Before, ms | After | Verdict |
|---|---|---|---|---|
| The gate finds its segments once for a batch, and clears a spilled bucket by the next one | `Index::record` | 103, 108 | 83, 87 | Kept. A frame of one purge costs up to 15% more |
| One reading of the clock for a message sent, and none in the emulator for a bulk one received | `clock_gettime` | 18, 18 | 12, 9 | Kept. Only the lab gains |
| A frame is hashed before it is applied, which hides the wait for its bytes | The rest of the gate | 31, 32 | 28, 25 | Kept |
| The slots that receive datagrams are staggered, so that they share no lines of the cache | `recvmmsg` and the tags' hash | 107, 105 | 105, 102 | Out |
| The emulator holds datagrams in a heap, and not a tree | Its receiving | 39, 43 | 44, 39 | Out |
| All five | The bulk thread | 732, 747 | 732, 705 | |

"Take out the staggered slots and the emulator's heap" is the commit that removes the losers.
On `crowded-europe`, whose gates are nearly empty, the median bulk thread went from 0.89 and 0.86 core-seconds to 0.85 and 0.81. So **the gain is at most 5%,** and the roofline is as far off as it was.

**Wrong guess:** that the gate was bound by its 65 instructions for each address. Cutting those saved only a fifth, so the rest is probably the wait for memory.

Hashing and the gate are a third of the thread. Most of the rest is paid for each of 200,000 datagrams, in dozens of places. Only fewer datagrams would change that, and the two ways to those are [the ones not built](#what-was-not-built).
