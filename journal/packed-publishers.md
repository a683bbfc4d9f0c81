# Packed publishers

**Problem.** [A million publishers](a-million-publishers.md) took 800 MiB on an edge, and a join took 5 to 11 s. The goal is 150 MiB and 1 s.
`benchmarks/table/run.py` had no agent. With one, it showed worse: 1,055 MiB, and a join of 37 to 44 s, nearly all of it in filling the gate.

**The roofline.** The process takes about 55 MiB by itself, its program included. The signed snapshot, which a server must keep to pass it on, takes 18. Raw it is about 115 MiB, so even the raw bytes would miss the goal.
A record of 45 bytes and three index words of 6 come to 60 MiB. An agent's gate has 56 bytes for each of two million hosts, which is 107 MiB when full.
A join is 0.3 s of download at 500 Mbit/s, 0.15 s of decompression, and three million words to sort. These are estimates for an idle machine.

## Options

| Option | Verdict |
|---|---|
| Keep the raw snapshot, with offsets | 115 MiB and the index, beside the signed bytes. Too large |
| Sign the snapshot in small compressed blocks, and look up in those | One copy of about 45 MiB in all. But a hit on a cold host would decompress a block, or need a cache of decoded publishers. Not built |
| Map a file | A hit, or the protocol's thread, would wait for a disk that hangs. Not built |
| A flat snapshot with an overlay of changes | It needs tombstones, and a compaction that holds two tables. Not built |
| A type of its own for servers | Generations would be worked out twice, or every user of the table would change. Not built |
| Records laid end to end in 16,384 shards, inside the same table | Chosen. A change writes a few shards of 3 KB anew, and one piece of code dates hosts for intakes and servers |

No stored or signed byte changes. A server packs each publisher as it decompresses the snapshot, so a million never exist unpacked. A call that wants a whole publisher still gets one, which is unpacked for it.
A publisher with over 32 hosts, or with terms of its own, is not packed. A change to most existing publishers at once still unpacks them all for a moment.

## What each step gained

These are real processes, built for release without LTO, on four cores of a machine at a load of 60 to 150. The old edge's join took 4.7 s in an earlier, quieter run, so trust the ratios more than the times.
Every server was a feeder. Memory is resident, in MiB, at rest.

| | Edge | Its join, s | Agent, and of that its gate | Its join, s |
|---|---|---|---|---|
| Before | 803 to 874 | 11.2, 11.3, 9.9 | 1,055; 242 | 43.8, 37.0, 39.0 |
| Records in Postcard, of 53 bytes, with words of 8 | 193 to 210 | 2.4, 2.5 | 444 to 464; 242 | 49 |
| A feeder frees the sealed part; records are text; the gate has one table of the right size, and takes batches | 159 | 1.5 | 300; 144, with the allocator purging at once | 7.6 |
| Records of 45 bytes, words of 6, and the gate's sets are read ahead | 142 to 146 | 1.7, 2.2, 2.2 | 291 to 300; 144 | 4.6, 4.4, 4.7 |

The first and last rows' joins ran in turn. In the third row, the sealed part and the buffer that small changes kept alive are the edge's whole gain, and the gate's table is 98 MiB of the agent's.
Reading ahead took the search of the gate from 3.3 s to about 0.7, by the profiles.

**A hit.** `crates/publishers/benches/routes.rs` times its lookup, with hosts drawn by Zipf's law.

| Publishers | Unpacked, ns | Packed, ns |
|---|---|---|
| 1 | 30 | 66 |
| 12,000 | 210 to 254 | 175 to 247 |
| 1,000,000 | 850 to 1,280 | 940 to 980 |

The first took 160 ns until the reading was inlined by force. Whole hits were not timed.

**Onboarding.** At 1,000 new publishers a second on 8 servers, the slowest was in force after 936 and 802 ms, against 889 and 946 before. With 100,000 in the table and 4 servers it was 860. A million were not tried.

## Wrong guesses

- I took the memory that stayed after a join for the allocator's garbage. Purging at once changed nothing. It was the sealed part, and the first parcel, which a few small changes kept alive.
- About 20 MiB of each process is huge pages that are partly used. They stay, since they serve the cache.

## What is missed

- **An agent takes twice the goal.** Its own 148 MiB meet it, and the gate comes on top. The gate repeats each host's owner and terms, and 24 of its 56 bytes are for terms that few have.
  The way on is to put the packed shards in the gate, and let caches read them. That changes the gate's layout, and how a checkpoint knows what has moved.
- **A gate that grows a few hosts at a time still doubles,** up to 242 MiB, until a reboot rebuilds it.
- **Joins take over 1 s** on this machine. The profile is flat, on one thread. Decompressing, packing and filling the gate could overlap.
- **The peak is twice the rest:** 280 MiB on an edge and 400 on an agent. It is the records before they are sorted, the sealed part, and the copy of the table that an edge writes for its next process.
- **Intakes are as before.**
