# A day away costs no cache

**The problem.** Logs kept an hour, so a longer absence emptied a cache. So did a catch-up that stalled for 25 s.

| For | Option | Verdict |
|---|---|---|
| A long absence | Check each copy, in place of emptying | A 304 cannot stand in for a hard purge that was certainly skipped |
| | **26 hours and 16 GiB** | Chosen. A day of the usual load is 10.6 GB. A full disk still drops the oldest segments |
| A start on such a log | Read it all, as before | Every restart would read 10.6 GB before it votes |
| | An index at the end of each segment | It changes the format, and must be synced |
| | **A summary beside each segment, which may be lost** | Chosen. Damage inside an old segment is now found when it is read, and not at the start |
| A stall | Empty the cache after 25 s | An unconfirmed edge already checks every read, so this only turned checks into whole fetches |
| | **Stay unconfirmed** | Chosen. The count of pieces and the comparison of clocks that guarded the timer went too |

## Measured

`benchmarks/a-day-away/run.py`, with one intake and one edge on loopback, the dev profile, a busy machine and one run each. The frames are generated into one stream, and the log is in the page cache.

| Absence | Log | The intake starts | The edge catches up | A new intake copies it |
|---|---|---|---|---|
| 1 hour | 0.44 GB | 0.3 s | 52 s, with 9 s of CPU and at most 95 MiB | 50 s, at most 133 MiB |
| 6 hours | 2.7 GB | 0.3 s | 340 s, with 50 s of CPU and at most 89 MiB | Not run |
| 24 hours | 10.6 GB | 0.4 s, at most 95 MiB | Not measured: the paused edge had ended, for an unknown reason | Not run |

After both, the unpurged page was a hit and the purged one was fetched.

**What remains.** Reading goes at about 600 chunks a second, far below the caps on its rate. So a day should take some 22 minutes, and an intake on an empty disk, which copies all before it votes, as long.
It could vote once it has the last minutes, and copy the rest afterwards, but a log cannot yet hold frames below its discard mark.
