# Half a second without a path slowed the repair after it

**Found by** `paths_that_shrink_under_load_delay_purges_by_under_half_a_second`, when other changes had shifted its seed.

**Seen.** The worst server's p95 was 867 ms. Before those changes it was over 500 in 5 of 24 seeds, and after them in 8.

**Cause.** Pulls fail until the smaller MTU is found. They backed off by two steps in each quarter second, and came back by one. So a far site repaired its gap with a sixteenth of its window, for a second.

| Option | Seeds of 24 over 500 ms |
|---|---|
| Come back at once when half of what is ordered arrives | 8 |
| Come back by two steps | 7 |
| Do not back off further when next to nothing arrives | 2 |
| **Back off by one step** | 1 |

The third would also spare a swamped source nothing. **Cost.** Pulls reach their least window after a second of overload, and not after half of one.

**Test.** That test, unchanged.
