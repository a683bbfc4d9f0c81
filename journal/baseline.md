# The baseline

The baseline is commit c3445d8, the first that did the whole job. On 120 real edges of the measured world at 10% loss, `curl` purged a page that every edge had cached. Three purges were
acknowledged in 96 to 113 ms. Every edge served the new page when read 0.6 s later, and another page stayed a hit on all of them. With the push off, the same worked by gossip alone.

The push was routed from the start, since routes and reports between intakes share their code. So the baseline was already near the floor, and later work went into cost, tails and faults.

The first simulated figures, on 4,000 servers, from its protocol (117a836):

| Scenario | p95 / p99.9, ms | Floor | What was wrong |
|---|---|---|---|
| `lossy`, 5 s | 118.1 / 141.2 | 115.2 / 138.6 | The busiest head sent 52,000 datagrams a second |
| `burst`, 3 s | 116.1 / 133.8 | 113.8 / 129.8 | The worst server's p99.9 was 238 ms |
| `sparse`, 60 s | 116.4 / 140.9 | 114.8 / 138.6 | Receipts took 7.9 s at p95 |
| `peak-failure` | 117.0 / 143.6 | 113.8 / 129.8 | Two servers had a p99.9 over 1 s |
| `long-split`, 800 servers | 116.6 / 132.9 | 113.8 / 125.2 | Catch-up took 13.0 s, and four servers got fresh purges 12 s late |
| `chaos`, 60 seeds | | | Six missed `accepts` |

The comparison with today's version is in [docs/performance.md](../docs/performance.md).

Timed against it on real processes, today's version has the same latency for 8 to 18% fewer datagrams, and is somewhat worse on a saturated machine ([repair.md](repair.md)). I had expected a plain win.
