# Where a guarded cache's hits go

**The problem.** Varnish and nginx are to keep 95% of their own hits a second under 40,000 tag purges a second. They keep about 85%. **This work did not measurably change that.**

## It is the hit's path, and not the purges

`benchmarks/cache-hits/run BIN agent --pages 500000 --runs 6 --seconds 1 --parts`, three times in turn with the older build, on a 32-core EPYC virtual machine with nothing else on it.
Each figure is one run's median share, in percent, of the cache alone in the same round. The host held the machine up in the first two runs, and single rounds range over 10 to 30 points.

| | Varnish | nginx |
|---|---|---|
| No module. The agent takes the purges on other cores | 102, 95, 100 | 106, 92, 103 |
| No module. The agent takes them on the cache's four | 91, 92, 97 | 96, 94, 98 |
| The module, and no purges | 83, 89, 86 | 88, 78, 90 |
| **The module and the purges** (06752096) | **83, 86, 83** | **91, 76, 86** |
| The same before (0f6cc485) | 86, 82, 79 | 82, 85, 87 |

I had suspected the method, since only the guarded cache had the intake and the purgers running beside it. The first row shows that those cost nothing that can be seen.
The agent uses 1.9% of one core when idle, and 3 to 5% under the purges. That is about one point of the five that may be lost, although the second row suggests that sharing cores costs more than that time.

## The roofline

A hit takes 30 µs in nginx and 40 in Varnish. After the agent, 95% leaves 1.2 and 1.6 µs. Timer samples by `perf`, with 150,000 pages on a busy machine, gave these in percent of a hit:

| Part | Varnish | nginx | What bounds it |
|---|---|---|---|
| The module's own code | 4.1 | 4.1 | |
| Of that, the index | Not split | 1.8 | Three keys of each page are cold. Three quarters of the time is on the first touch of their lines, although the gate is in huge pages |
| The cache's and the kernel's extra work | About 2 | 1 to 3 | Two or three more headers to log and send, and a longer head to read |

So the agent, the index and the headers come to 4 to 6 points with no other instruction at all. This design can at best touch the goal.

**The profile explains only half of the loss:** 5 to 6 points without purges, against 10 to 22 above. It is scaled by the time in TCP, so it misses whatever slows all code alike, such as a fuller processor cache.
The two caches are also separate processes, and two like ones may differ. `--caches varnish+twin nginx+twin` measures that, under the same purges, but has not run on a quiet machine. There were no hardware counters to tell the two apart.

## What was changed

Instructions that the module adds to a hit, by callgrind:

| Step | Varnish | nginx |
|---|---|---|
| The last count of the C modules, before the present index (d8f3004a) | 9,900 | 3,900 |
| Both on the crate `policy` | 18,100 | 6,400 |
| Most names fail as tag headers by their last two letters. Varnish splits lines with `memchr`, and salts its hash without a line in the log | 13,600 | 5,700 |
| Four calls from VCL and not seven. Three handlers in nginx's phases and not ten | 12,000 | 5,500 |

Prefetching all of a copy's buckets before reading any added 200 instructions, which the third row leaves out. No gain could be shown, so it was taken back.
A bit for each key that has never been purged would spare the cold slot. But only the slot has the whole key, so one unindexed key in about sixty would pass for another, and its purge would be missed.

## A second attempt, with twins

**The goal is still missed.** These are medians of 20 rounds, by `run BIN agent --cores 2 --pages 100000 --seconds 1 --runs 20`, on cores of their own in a virtual machine whose others were overloaded.
They are from before the trims below, and include the check for observed hosts.

| Percent of the cache alone, under 40,000 purges a second | Varnish | nginx | Traffic Server |
|---|---|---|---|
| A twin with no module | 103 (84 to 123) | 98 (81 to 117) | |
| The module | 84 (66 to 101) | 81 (65 to 120) | 70 (52 to 90) |

So the loss is real, and no artefact of comparing two processes. One run of `perf` on both nginxes' workers, divided by their hits and not scaled, places it:

| ns a hit | Alone | Guarded |
|---|---|---|
| The module. Of that, the index takes 950 | 0 | 2,840 |
| nginx, libc and the vDSO | 11,040 | 12,570 |
| The kernel. Of the rise, 1,340 is in unlocking, which is probably where wake-ups show | 16,820 | 19,800 |

The guess was that the hooks cost most. But only two fifths of the loss is in the module, and most of the kernel's functions take longer for the same work.
By these figures, a module whose own code took no time would keep about 86%. The longer reply, a fuller processor cache and the agent's sharing the cores may each have a part, and were not told apart.

| Trim | Instructions saved, of the 13,300 and 7,100 that Varnish's and nginx's modules add |
|---|---|
| Varnish looks a task's state up before asking for it, and sends the usual `Cache-Status` as a constant | About 1,100 |
| No check for a freeze when deciding whether to reopen the gate, and no search for a query that no rule needs | About 100 in Varnish, and 200 to 400 in nginx |

They were counted together, and split by function. Both are about 1% of a hit, which these rounds cannot show. Reading the stamp from the end of Varnish's packed headers was dropped, since those end in padding that is not cleared.
