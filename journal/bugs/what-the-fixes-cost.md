# What the fixes since 0.3.0 cost in speed

Release builds without LTO of 8ad45fd and cb167e3 ran in turn, three times each, on an otherwise idle machine with 32 cores. Each cell is the median and
the range. The benchmarks had `--world W --seconds 6 --settle 0`, and their CPU includes the start and the checker.

| | 0.3.0 | cb167e3 |
|---|---|---|
| Thousands of hits a second, `benchmarks/cache-hits/run BIN --runs 1 --batches 0` | 158 (147 to 177) | 169 (151 to 173) |
| `bench lossy --servers 160`: p95 in ms | 120.6 (120.2 to 121.0) | 120.3 (120.3 to 120.4) |
| Its receipts' p95 | 416 (414 to 418) | 429 (414 to 470) |
| Its seconds of CPU | 197 (193 to 212) | 211 (210 to 212) |
| Its bytes for each purge and server | 136 (135 to 139) | 141 (141 to 142) |
| `bench burst --servers 120`: p95 in ms | 118.7 (118.7 to 119.0) | 118.8 (118.7 to 119.1) |
| Its seconds of CPU | 162 (159 to 172) | 183 (171 to 193) |

No server missed `fast`, and no check failed. Hits and latency are unchanged within the noise. CPU rose by about 7% at normal load and 13% in a burst,
and which fix caused that was not looked for. Varnish alone, timed beside the edge, varied from 68,000 to 96,000 hits a second.
