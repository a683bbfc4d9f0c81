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

## Where the time went

An hour is 31,600 chunks of about 11 kB, so an intake's 500 Mbit/s allow it in 5.7 s. No thread was half busy, and the largest item in the profile was SHA-256, at 9%. The source was waiting for its own reads.

| Change | Absence | The edge catches up, after its first second |
|---|---|---|
| The runs above | 1 hour | 52 s |
| A later build, which reads ahead for all requests that wait. That change was not measured alone | 1 hour; 2 hours | 8.8 and 11.0 s; 18.5, 20.8 and 21.7 s |
| 48 reads at once. The thread takes a turn every 4 ms, so 16 allowed only 4,000 chunks a second | 2 hours | 11.2 and 14.8 s |
| The same on an idle machine | 1 hour | 6.3 s. A new intake copies it in 9.1 s, with at most 503 MiB |
| No search of later segments. Its own gain was not measured | 12 hours, at a load of 190 | 104 s, with at most 92 MiB |

**A whole day was not shown then.** Writing its log took three minutes, and both runs met their time limit during the catch-up, with every node alive. The second had read 55 of 194 million frames in 66 s, which makes about four minutes in all.
The edge's death did not come again, there or after a pause of seven minutes. The script had thrown its log away, and now prints that and the exit code.

**What remains.** A real log has seven streams side by side, so a reader decodes about seven times as much as here. Links are a quarter of a chunk's bytes, and could be left out.
An intake on an empty disk copies all before it votes. It could vote once it has the last minutes, but a log cannot yet hold frames below its discard mark.

## A whole day

A release build of 29644f18 on a quiet machine was stopped after 340 s, and the edge had not caught up. One hour takes 7 s, so the time seemed to grow faster than the backlog.

**That was a wrong guess.** The 340 s included writing the log, which took about 180 s on another machine, and a day at one hour's rate is 150 s more. The script printed nothing meanwhile, so a steady catch-up looked like a stuck one.
It now prints its progress and asserts its result, and writes the log in 108 s, since it no longer tags each frame. The product needed no change.

These are one run each, with the dev profile and niceness 6, on 32 cores at a load of 150 to 400.

| Absence | The edge catches up, after its first second | Its CPU | Its memory, at most |
|---|---|---|---|
| 3 hours | 27 s | 15.5 s | 92 MiB |
| **24 hours:** 194 million frames in 10.6 GB | **291 s** | 131 s | 95 MiB |

After both, the unpurged page was a hit and the purged one was fetched. Eight times the backlog took 8.5 times the CPU. The rate began at 41 MB/s, and was 23 when the load was highest. An intake's 500 Mbit/s allow a day in 137 s.
Profiles after one minute and after three found one cost that grows with the log: each read asks every segment's index, which was 4% of the intake's time. For its first 90 s the intake also read the generated log for repeats.

The script now also purges during the catch-up. With that and niceness 5, six hours took 115 s at a load of 200 to 400, with 38 s of the edge's CPU. A whole day was not run again.

Two tests keep this. `a_long_backlog_takes_time_in_proportion` compares a quarter of an hour's chunks with an hour's.
`a_server_that_was_away_for_a_day_applies_every_purge_and_keeps_its_cache` lets 24 hours pass on every clock, which the benchmark does not: all its frames have one date.

Not shown: a day in seven streams, from a cold disk, over a lossy link, or for many edges at once.
