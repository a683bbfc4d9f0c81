# One check for a run

**Problem.** A server checked each datagram's signature as it read it. A full frame fills a datagram, so a burst cost one check for each 128 purges, and a server that had fallen behind paid as much for each as one that was idle.
Checks were 37 to 40% of a leaf's protocol thread.

## The design

A frame that nothing names goes into the quarantine, and its signature into a list beside it. At the end of the turn, before anything is sent, the list is sorted and read newest first.
A signature is checked only if its frame is still in quarantine. A true one lets out that frame and all that its links lead back to. The rest of the list is dropped unread.

Two kinds are checked at once, as before, since peers need them: that of a chunk's last frame, and that of a frame which only a vouch names. A frame that a held frame names needs no check at all.

## Why a stolen server gains nothing

The thief has the packet key and every true frame and signature, and can send anything in any order.

| It wants to | Why it cannot |
|---|---|
| Have a false purge applied or passed on | The rule for leaving the quarantine is unchanged: a checked signature, a vouch, or a link from an accepted frame. Only the time of the check has moved, so the model in `lab/model/src/signatures.rs`, in which evidence may come at any later step, still describes it |
| Have a true purge missed | A frame in quarantine is not held, so it is in no digest, mark or lease, and is fetched again if it is dropped |
| Hide a true run behind a false newer frame | A failed check removes only that signature. The next newest is tried, in the same turn |
| Hide a true signature behind a false one on the same frame | Each different signature is kept until the end of the turn, also for a frame that is there already |
| Push a true run out before its check | A full quarantine has its signatures checked before it drops anything. Old frames expire only after the turn's checks |
| Make a server check more than before | Each signature that comes is checked once at most, as before, and none outlives its turn. Equal ones in a turn are checked once |
| Have honest servers spread false signatures | Only a checked signature is kept or passed on. The frames before it go on with none |
| Keep an honest relay from proving what it holds | Every frame that it accepts is followed, among those that it holds, by one whose signature it has checked, unless a vouch named it. Repairs go newest first, so an asker either holds the next frame or gets it first |
| Keep a true frame from being pulled, by putting a false one in its place | Only the holes between waiting frames are pulled. But if a frame waits at a gap's end, nothing names it, and the whole gap is pulled. A false frame lower down becomes that end, and costs the wait for the next digest |
| Have a true run dropped as a copy | A run is skipped only if all its positions are held, and the last frame there has its tag. A true rival lower down is fetched again once a vouch names it |

`crates/protocol/tests/scripted/signed_runs.rs` plays the thief. Eight rules were each switched off in a scratch build, and each time a test failed.
A review found one stall that was older than this design: thousands of false frames at one position made every later look at that position slow.

An intake still goes by the tag, and passes on whatever signature came with another intake's frame. That is as before.

## What it costs

A relay that has read several datagrams of a stream in one turn passes them on with one signature. If its child loses one of them, the frames before the hole wait for a sum, the other way or a pull, where each used to stand alone.
On thin links that shows. With `thin-world/burst.toml`, in seeds 1 and 2, four simulated servers missed where three did when every signature was checked, and the worst p95 in seed 1 rose from 274 to 391 ms.
In `large` with 100 servers the saved time outweighed it: p95 was 114 ms against 121, and two servers missed against five.

## What each change gains alone

Real processes ran `bench` on eight cores of a Xeon whose other cores were full, without link-time optimisation. Figures are percent of a core on the protocol thread, at 500,000 purges a second and 10% loss.
Such runs differ by a fifth, so the small changes show only as shares of a profile.

| Change | Before | After |
|---|---|---|
| One check for a run, with each frame hashed and copied once: a leaf | 30.4, 29.8, and 19.4 in a starved run that took a third fewer frames | 17.5, 17.0, 16.0 |
| A relay | 37.6, 37.2, 24.8 | 26.2, 24.6, 23.4 |
| A feeder | 50.6, 50.2, 34.4 | 41.5, 39.1, 37.0 |
| A leaf's checks a second | 4,080 | 420 to 500 |
| The same at 40,000 purges a second, one run: a leaf; its checks | 11.7; 820 | 10.3; 488 |
| The same in `sim burst --servers 300 --group 20 --cores 1.5`, where intakes had also stopped signing twice: misses; p99.9 | 20; 2,624 ms | 0; 138 ms |
| The frames in doubt kept as runs (`doubts.rs`): the holdings' walk, in an overloaded leaf's profile | About 8% | Not seen. The whole thread took 15.8 and 17.8 with it, so a healthy leaf gains nothing that shows |
| One call into the gate for a turn, in a leaf's profile at 3,000 and 40,000 a second | 3.7% | 2.5%, at the lower rate |
| No write into a batch that has no room, in a feeder's profile | 5.0% | 3.7% |
| Only a run's holes are pulled: bytes between cities in simulated `large` | 51.4 | 49.9. A script at 40% loss had 12% more pulls and 5% fewer bytes. Thin links gained nothing |
| A copy of a run is dropped unread | | Not timed. By estimate such copies were 3% of a leaf's thread |

With all that had landed by b9882cb7, against 23fc18e8 in turn. These are whole processes, in a far city of six or seven servers. **The goals of a half and a third are missed here.**

| Purges a second | Leaf | Relay | Feeder |
|---|---|---|---|
| 3,000 | 14.2, 9.9, 12.4, then 11.7, 10.6, 11.9 | 19.4, 12.7, 16.6, then 15.5, 13.9, 16.4 | 27.9, 19.6, 25.5, then 23.6, 21.3, 25.1 |
| 40,000 | 15.0, 13.1, 15.1, then 11.0, 9.9, 11.5 | 19.7, 17.0, 20.2, then 14.0, 12.3, 15.7 | 26.1, 24.6, 28.2, then 20.2, 19.5, 25.0 |
| 500,000 | 30.1, 36.5, 35.8, then 18.3, 18.8, 20.9 | 37.1, 45.1, 43.2, then 26.7, 26.2, 30.2 | 49.1, 59.7, 59.0, then 41.7, 39.7, 46.0 |

The p95 at 40,000 was 91, 104 and 104 ms before, and 112, 150 and 239 after. That was not traced.

## What is left

A leaf takes about 340 ns a purge at 500,000 a second, on a roofline of 11, and its profile is flat.

| Percent of a leaf's thread | 3,000 a second | 500,000 |
|---|---|---|
| Checking signatures | 26 | 10 |
| Reading frames, hashing them and keeping them | 19 | 28 |
| The gate and the holdings | 10 | 17 |
| Receiving and authenticating datagrams | 6 | 13 |

The rest is wake-ups, leases, gossip and the emulator. At low rates a leaf wakes 560 times a second and each turn finds cold caches, so only fewer turns and fewer runs will help. At high rates it gets each frame twice, and a feeder 3.7 times.

## A cheaper check

Median µs for each signature, in a loop and then with the caches emptied before each. Other runs on the same busy cores took up to 1.6 times as long.

| | Warm | Cold |
|---|---|---|
| Our tables | 17 | 56 |
| **Our tables, with all entries prefetched at once** | 18 | 48 |
| AWS-LC | 40 | 63 |
| ed25519-dalek with AVX2 | 33 | 72 to 114 |
| Its batches of 4; of 7 | 22; 19 | 45; 34 |

In another run ed25519-dalek with AVX-512 was level with the tables when warm, and took 88 against 52 when cold. It needs a compiler flag, and a turn seldom has more than two signatures to batch. Huge pages for the tables gained 6% when cold, and were left out.

## Options

| Option | Verdict |
|---|---|
| Pass on the unchecked signatures too, so that each datagram stands alone | No. A thief could then have a whole tree of honest servers keep, spread and check its false ones |
| Hold a stream's check for its spacing, at the receiver | Not built. The sender holds each stream for its spacing instead, which saves the signature's bytes as well |
| A link that covers a hash of the purges, so that a short proof can go with each datagram | Not built. Logs store the links |
| One buffer and one history record for a run | Not built. Allocating a frame and keeping it were about 5% of a leaf's profile, and repairs, chunks and rivals all go by frames |
| Leave a sum unsolved if the other way has brought its frames | Not built. A receiver cannot tell what a lost batch held, and a far link can carry first and second ways together. Solving was 5% of a feeder's profile |

## Review

A model that wrote none of this work reviewed it, from 21505762 to ee7e60d2. It read the quarantine, the runs in doubt, the batched gate writes, the kept signatures and the dating of chunks.
It also read an intake's lease queue, waits, abstentions and sender thread, and the deletion of code for old peers. It only skimmed the changes to spacing, roles and back-pressure.

**It found no wrong answer, and one stall.** A liar put 14,000 false frames at one position, and sent 128 runs that named other frames there. Every later push, honest ones too, searched the pile for each run.
That took 18 ms a push, against 0.05 ms with no pile. The same search is in 21505762. It now stops after four frames, and such a push takes 0.07 ms.

| Run | Result |
|---|---|
| A liar mixes true and false frames and signatures while grants come, 200 seeds. The test keeps 20 | Exactly the true frames were applied |
| A seal's only signed frame dies with its intake | The frame before it reached every edge in 28 ms, over links of 1 ms |
| An upgrade from 23fc18e8 by the documented steps: 3 real intakes, and 2 built-in edges with disks | The 30 purged copies of 600 were fetched again. The origin was asked for no other |
| The upgrade `intakes_at_once` of `tests/promises`, from 23fc18e8, with no nginx | No violation. `cut-off-intake-refuses` examined nothing |
| `sim chaos --seeds 771000..771150`, at b9882cb7 | No safety check failed. 22 seeds missed `fast`, 771051 `accepts`, and 771076 `receipt-time` |

A build from before this work missed `fast` in 16 of those 22 seeds, and missed the other two checks as well. The 127 seeds that passed were not run on it.

These were only read: the waits, the sender thread's stop, and kept signatures across a rekey or a restore. No cache's module was upgraded, and no data older than 23fc18e8 was opened.
