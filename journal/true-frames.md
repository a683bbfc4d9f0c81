# True frames

## The problem

Nodes believed any frame under the packet key, which every edge holds. One empty frame that covered future positions turned the real ones into
duplicates, on intakes too. So a thief with one edge's disk could lose purges everywhere while receipts said `done`. That was found by reading.

Most frames hold one 8-byte purge and reach a server six times, so every byte in a frame is dear. A flood has 7,000 frames a second.

## Options

Only the last was built. The rest were weighed on paper.

| Option | Why not |
|---|---|
| Sign each frame | 64 bytes, and by calculation 12% of a core to verify |
| Keys that are disclosed later, as in TESLA | Proves only frames that came in time, and so no repair or catch-up |
| A sum of the frames' hashes, in any order | Public sums can be matched by choosing several false frames. A keyed one needs a key that the thief has too |
| A running hash that each node computes, with nothing on the wire | The cheapest in bytes. But it is state: an intake must recover it from its log, a bookmark must carry it, and frames that come out of order must wait to be hashed. A mismatch does not say which frame is false, and rivals cannot be told apart |
| **Each frame names the hash of the one before** | Chosen. Proof runs backwards from a confirmation, so nobody stores a hash, and a skip or a bookmark needs none |

The trailer lies in the payload, so parity, chunks and the log's format did not change. Its 20 bytes are no multiple of 8, which tells it from an old frame.
In a push the 12-byte link is left out when the frame before is just ahead in the datagram, and in every repeat.

## Cost

Simulated, 160 servers, 5 s, one seed, with the push along two ways:

| | Bytes a purge at each server | Datagrams a second | p95, ms | Receipt p95, ms |
|---|---|---|---|---|
| `lossy`, before | 116 | 1,299 | 121.3 | 388 |
| `lossy`, after | 166 | 1,299 | 121.4 | 394 |
| `burst`, before | 25.6 | 1,873 | 122.9 | 383 |
| `burst`, after | 29.3 | 1,927 | 123.0 | 398 |

That is 1.2 Mbit/s a server at either load. It shows only on a link that is nearly full: an edge limited to 22 Mbit/s caught up in 50 s and not 45.
The simulator does not charge for the hash, which is one SHA-256 of each new frame. CPU was measured only on an overloaded machine, which did not settle it. A feeder's protocol thread in a real `burst` took
6.3, 6.7 and 8.1% of a core before, and 8.1, 8.5 and 8.8% after. The simulator's own time rose by 0.2 and 0.9% of a core for each server, in two pairs of runs.

Receipts did not slow because progress carries a claim: the link of the last frame applied, which the intake compares with its own. Counting only proven frames would have added a confirmation's round trip.

## Cost on a quiet machine

`bench burst --servers 120 --seconds 6` on 32 idle cores, with switches in one scratch build, in turn. One switch made every MAC and link a constant and passed every signature. The other also left the trailer off and counted each frame as proven.

| Cores for all nodes | Runs | More than with neither |
|---|---|---|
| Neither cryptography nor proofs | 11.27, 10.41, 10.20 | |
| No cryptography | 12.02, 11.62, 11.67 | 7, 12, 14% |
| As built | 12.57, 11.62, 11.76 | 12, 12, 15% |

So the hashes, which were all that the design had costed, are about 1%. The rest is the trailer's bytes and the bookkeeping of frames in doubt.

A profile of a development build put 4.6% of the protocol threads in the holdings that shields compare, which were worked out for every stream after every datagram. Since f765b1c that happens once a poll, for streams that have changed.
I expected that to be most of the cost, and its commit says so. **It was wrong:** the next three pairs gave 18, 12 and 12%, so no gain shows. In a release build the holdings still had 3.1% of the samples, and `Proof` with its trees about 3%.
A leaf's datagram changes most streams anyway. Not tried: a plain queue for frames that come in order, and holdings that only shields and their children keep.

## What the lying edge found

With edges that believe every frame, the four tests in `liars.rs` leave up to two thirds of the last reads stale. With the proof no run left an old copy, and all of these were about recovering.

- **Rivals bred.** Each rival is passed on, and a lying feeder falsified its own lies as they came back: 443,000 false frames in 10 s among 32 servers, and 21 emptied caches.
  Three rivals a position at most, together with the next mend and wary digests, made that 35,000 and 3.
- **The latest rival pushed the true frame out of the history**, so that after a proof no edge could repair it. Displaced rivals are now kept until the proof.
- **A liar refills a gap sooner than repair does.** Hence the wary state. Repairs come newest first, so each frame is named by the one before it in the same datagram.
- **Honest peers served false chunks for ever.** A wary edge reads from the intakes. With that no cache was emptied.
- **An intake could not supply a frame that the links demanded.** This needs no liar. A second write-off followed a refused frame that the first had covered and that was saved after all, and a replaced
  intake held only the write-offs. My first guess, that a peer's false write-off was to blame, mended one seed of four. Now no frame follows one that was written off, and a source whose chunk leaves the gap is passed over.
- **Each false frame took a round of catch-up to mend,** since a late true frame counts as a duplicate until it is wanted. A wary edge goes through each chunk again, newest first.

With one liar among 32 servers, p95 was 121 ms if it fed nobody, and 180 to 250 ms if it did. With half of all edges lying at 10% loss it was 736 ms, and 99.8% of bystanders' reads were hits.

## What is left

Shields once counted unproven frames. [Demands name frames](demands-name-frames.md) has the mend.

Frames from older logs name nothing, so an edge that missed some cannot prove them, and empties its cache.
