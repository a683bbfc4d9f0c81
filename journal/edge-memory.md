# Keeping the edge near `memory_mib`

**The problem.** With `memory_mib = 128` and only misses, the process reached 414 MiB. Bodies in flight were the suspect, but they
already had a budget. `benchmarks/cache-hits/run LARKSPUR memory` found worse: readers who stall took it to 1,400 MiB, with no limit in sight.

| Cause | Change (e7bdb67) |
|---|---|
| An evicted body stayed, uncounted, for as long as a reader held it | It is counted. Past a limit, new bodies are relayed and not stored |
| A body was copied into chunks and then joined, so it existed twice, and left holes of every size | One allocation of the stated length, granted beforehand. Readers copy from it until it is whole |
| hyper grows each origin connection's buffer to 400 KiB, and a slow reader holds several | Reads stop short of 64 KiB, so it never grows. Lowering its limit would have refused long lists of tags |

Peak resident MiB, 4 threads, 3 s a run, of which 17 to 19 MiB is the idle process. The machine was busy (load 35 to 230 on 32 cores).

| Load | 128 MiB, before | After | 1,024 MiB, before | After |
|---|---|---|---|---|
| 20 kB bodies | 141 | 138 | | |
| 1 MB bodies, 32 at once | 248, 263, 285 | 195, 211, 211 | 1,081 | 986 |
| 6 MB bodies, 32 at once | 301, 313, 283 | 187, 185, 183 | 1,127 | 1,038 |
| 200 readers stalled on 6 MB each | 1,396, 1,396, 1,405 | 207, 211, 204 | 1,407 | 936 |

**The price** is more system calls for large misses: 5.1 to 6.4 ms of CPU for 6 MB, from 4.0, and with 32 at once 310 to 380 a second, from 470 to 910.
For 1 MB it is 0.8 to 1.1 ms, from 0.8 to 1.0.

**What is left is the allocator,** and does not grow with the setting. With 1 MB bodies the peak was 207 MiB as built, 165 with
`MIMALLOC_ALLOW_THP=0`, and 168 with `MIMALLOC_PURGE_DELAY=0`, which halved the rate of misses. Huge pages stay on: their cost matters only
to a small cache, and what a large one would lose without them was not measured.

One limit on evicted bodies for all sizes would let four slow downloads of purged videos stop the caching of every page. So there are three
sizes, and bodies up to 64 KiB are always taken. Shrinking the store instead was not built: its shards must each fit the largest object.
