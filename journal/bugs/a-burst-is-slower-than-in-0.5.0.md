# A burst is slower than in 0.5.0

**Open.** Found by timing the fixes. It has no expected failure.

`larkspur bench SCENARIO --world W --servers 120 --seconds 6 --settle 1` ran on one 32-core machine, without link-time optimization. The two builds took turns, three times each.

| | 0.5.0 | 87daa842 |
|---|---|---|
| `lossy`: p95 of acknowledgements, ms | 173, 172, 172 | 175, 175, 174 |
| `lossy`: servers that miss `fast` | 0, 0, 0 | 0, 0, 0 |
| `burst`: p95 of acknowledgements, ms | 97, 94, 97 | 130, 245, 123 |
| `burst`: servers that miss `fast` | 0, 0, 0 | 2, 27, 4 |

The new build used a fifth more processor time. Signatures are the likeliest cause, but that is not traced.

The history's synced commits are not to blame. On another such machine, 63, 13 and 0 servers missed with them, and 86, 20 and 3 without.
