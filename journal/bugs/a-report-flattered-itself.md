# A report's pooled figures were better than its own rows

A model tester found three ways in which a report looked better than its run. All figures are from `sim chaos --servers 40 --seconds 20 --rate 200`.

| Figure | Cause | Before | After |
|---|---|---|---|
| Pooled p99.9 | A server can be both due to catch up and still bound by `fast`. Such pairs went into its own figures and its city's, but not into the pooled ones | 115 ms over 81,400 pairs, beside a city at 902 | 896 ms over 104,420 |
| `bystander_hit_ratio` | It counted only servers that are promised hits, so it stayed at 1 through any outage | 100% | 97.2% |
| The page's banner | A broken promise of speed had the colour of a missed goal | Amber | Red |

The check `not-hiding` still judges only connected servers. Pooled latencies of runs with splits are not comparable with those of 0.4.0, which leave pairs out.
