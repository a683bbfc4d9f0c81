# A million publishers

**Problem.** A million publishers [fitted](table-format.md), but a new edge should be ready in 5 s, a change should take under a second, and nobody had stated a budget for memory.
`benchmarks/table/run.py` measures that on real processes: three intakes and two edges on loopback. Each publisher has two hosts, its own origin and a token, and a name of random syllables.

**The roofline.** The public part is about 100 bytes a publisher. An edge that kept those bytes and an index of offsets would need about 130 MiB.
It would hash three million keys, at one cache miss each, so about 0.4 s with decompression. At the table's 500 Mbit/s, the raw download alone takes 1.6 s. These are estimates.

## What was measured

Each column is one run of a test build, with a profiler attached, on a 32-core machine that other work kept at a load of 30 to 50. So trust the CPU and the memory more than the times.

| | Before | After |
|---|---|---|
| A new edge is ready | 7.3 s | 3.3 s |
| Its CPU | 6.7 s | 3.3 s |
| A restarted intake is ready | 6.3 s | 4.1 s |
| A change; a revocation | 0.1 to 0.2 s; 0.3 s | The same |
| `publisher push` of them all | 68 s | 39 s |
| CPU of the intake that took it | 49 s | 28 s |
| An edge's memory, and its peak | 893 to 912; 967 MiB | 679 to 690; 774 MiB |
| An intake's | 1,064 to 1,437; 1,865 MiB | 867 to 1,496; 1,638 MiB |

The changes went in together. What each is worth comes from the first run's profile, and not from a run of its own.

| Change | Why | Its share |
|---|---|---|
| Each slot of an index keeps its key's hash, and the items lie in a plain vector | A key lies behind three pointers, and every doubling of a hash table read all keys again. The tables were also under half full | Hashing, growing and probing were over a quarter of all CPU. About 80 MiB, by arithmetic |
| The public part is compressed with Zstandard | Every node keeps the signed bytes to pass them on, and the protocol's thread moves and hashes them | About 80 MiB on each node, and most of the download |
| A file's change is planned from the file's own index | The command and the intake each built the next table only to look up tokens in it | Two of the seven tables that one push built in turn |
| Origins are shared only among the last 4,096 | A map of a million different origins found nothing | About 3% |

I had guessed that parsing a million URLs was the cost. It is a few percent.

## Not built

| Option | Why not |
|---|---|
| Keep the snapshot's bytes, and decode a publisher when a request first names it | It would reach the roofline. But it is a second way to hold a publisher, and an edge that serves every host ends up with both. The budget must be stated for that case |
| Keep an origin as text | About 100 MiB, for a change to every user of an origin |
| LZ4, which the history already uses | It has no entropy coder, and names are mostly what is left once repeats are gone. It was not tried |

So the budget is 1 GiB for an edge and 2 for an intake, five times the roofline. A push is still far from its own, since five tables are built one after another. It is done once, when a network is founded.
A site on 25 Mbit/s cannot fetch about 18 MB in 5 s, whatever the code does. Only a neighbour or a disk can help it.

Stored tables are not rewritten. A compressed part begins with a byte that no release has used.
