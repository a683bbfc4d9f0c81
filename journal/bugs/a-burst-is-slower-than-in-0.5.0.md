# A burst is slower than in 0.5.0

**Partly mended.** Found by timing the fixes. What is left needs a crowded machine, and has no expected failure.

`larkspur bench SCENARIO --world W --servers 120 --seconds 6 --settle 1` ran on one 32-core machine, without link-time optimization. The two builds took turns, three times each.

| | 0.5.0 | 87daa842 |
|---|---|---|
| `lossy`: p95 of acknowledgements, ms | 173, 172, 172 | 175, 175, 174 |
| `lossy`: servers that miss `fast` | 0, 0, 0 | 0, 0, 0 |
| `burst`: p95 of acknowledgements, ms | 97, 94, 97 | 130, 245, 123 |
| `burst`: servers that miss `fast` | 0, 0, 0 | 2, 27, 4 |

The new build used a fifth more processor time.

The history's synced commits are not to blame. On another such machine, 63, 13 and 0 servers missed with them, and 86, 20 and 3 without.

## Cause

Each server checks 1,400 to 1,700 signatures a second, which took about a quarter of a profile. A scratch build that skipped only the arithmetic was as fast as 0.5.0.

## Fix

All are under one key, so `verifier.rs` keeps tables of its multiples and of the base point's. Checks then took about a tenth of a profile. The same signatures pass, and neither the wire nor the protocol changes.
It costs 1.3 MB in each process, and a dependency on curve25519-dalek. Its tests compare it with AWS-LC, and none tests its speed. The simulator still charges the old cost.

Each entry is the servers that miss `fast` in one `burst`, with the percentage of time that the host withheld.

| Variant | Runs | Kept |
|---|---|---|
| 0.5.0 | 0 (0), 0 (4), 0 (1) | |
| AWS-LC's check | 0 (0), 99 (9), 1 (1) | |
| No arithmetic | 0 (4), 0 (1), 0 (0) | Only to find the cause |
| Tables, without prefetching | 0 (0), 74 (6), 0 (0) | No: a third of a check went on copying from memory |
| *Another machine:* 0.5.0 | 0 (31), 0 (1), 0 (0) | |
| Tables, with prefetching | 86 (22), 0 (5), 0 (0) | Yes |
| AWS-LC, and streams with time to spare share fewer datagrams | 120 (14), 0 (0), 0 (1) | No: it saved 3 to 15% of the checks |
| Both | 0 (11), 0 (1), 0 (3) | No, for the same reason |
| *A third:* 0.5.0 | 16 (41), 0 (17), 0 (7) | |
| 04710a66 | 34 (26), 30 (18), 0 (18) | |
| *A fourth, since the third was so busy:* 0.5.0 | 0 (17), 0 (10), 0 (6) | |
| 04710a66 | 0 (4), 0 (10), 0 (6) | |

The first machine's builds had 16 codegen units.

## Left

The whole still takes a fifth more processor time than 0.5.0, so it has less to spare.

**`long-split --seconds 51` misses `fast` on these 120 servers.** In six runs 37, 36, 2, 36, 13 and 1 servers missed, and none in 0.5.0's six. The last had only 1% withheld. The first also failed `accepts`.
The worst server's p95 was 167 to 766 ms. That is not traced, and no fix was tried. The simulator passes it on 4,000 servers.
