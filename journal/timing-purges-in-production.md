# Timing purges in production

The lab times a purge on one machine's clock. An operator had only the lag in reports, which includes the way back and cannot show 150 ms.

## Which clock

Each frame already has a stamp from its stream's clock.

| Way | Verdict |
|---|---|
| The protocol's own estimate of that clock | It costs nothing, and was the first guess. But it is built never to be ahead, so it is late by the shortest trip, and a purge from across the world would seem instant |
| Wall clocks | The push would have to carry them, and the figure would be only as good as NTP on every server |
| The time until an edge's report comes back | One clock, but it measures the receipt, which is the second histogram |
| Each edge reads each intake's clock, as NTP does | Chosen |

A reading bounds the offset from both sides. Bounds are intersected, so a slow reading spoils nothing. Readings begin a second apart and settle at one in 64 s: with 7 intakes, an edge sends 0.11 datagrams a second for them.
They are not calls, since an intake remembers each call for 3 s and has room for 4,096, which a fleet that starts together would fill.
For each frame, the push pays one reading of the clock and two atomic additions, after the gate has it.

## Against the lab

`benchmarks/histogram/compare.py LARKSPUR SCENARIO --servers 20 --seconds 20 --rate 500`, in the dev profile, on a 32-core machine that other work kept at a load of 130 to 330. Each cell is the edges' share, and then the lab's, in percent.

| Run | Pairs, by both | Within 50 ms | 100 ms | 125 ms | 150 ms | The lab's p50 |
|---|---|---|---|---|---|---|
| `steady`, seed 74 | 202,020 | 32.6, 31.8 | 92.1, 91.2 | 96.6, 96.2 | 99.97, 99.83 | 69 ms |
| `lossy`, seed 73 | 198,920 | 32.6, 31.7 | 91.9, 91.3 | 96.6, 96.3 | 99.98, 99.89 | 69 ms |
| `steady`, seed 71, beside a build and a test suite | 198,620 | 30.3, 26.9 | 87.7, 77.9 | 95.7, 91.6 | 99.5, 97.7 | 78 ms |
| `lossy`, seed 72, likewise | 201,980 | 20.3, 10.6 | 63.3, 35.5 | 80.0, 52.9 | 90.4, 66.9 | 120 ms |

The last two came first, and the clocks were suspected. All processes of one machine share a clock, so in seed 74 each estimate from the third on was logged beside the truth. All 676 lay between -0.7 and +1.0 ms, with a mean of -0.01 ms.

Both measures end at the same call. The lab's begins at a request's first byte, and the histogram's when its frame is sealed. So an intake that is short of CPU probably explains the starved runs, though their offsets were not logged. The histogram does not see that wait.
The emulated links are equally long both ways, and real ones are not.
