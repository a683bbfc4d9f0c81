# Sound servers are slow behind starved feeders

**Open. Found** in [runs on crowded machines](../two-ways.md).

**How it shows.** A third of the machines get a twentieth of a core and stall 30% of the time, in a burst at 10% loss. In the first 3 s, 5 of the 79 sound servers miss 150 ms.

**A lead.** Miami's sound feeders changed between thin and sound several times a second. By my reading the queue that they saw was a starved parent's, and a thin feeder then keeps to one parent.

**Attempts.** One simulated run each, and none was kept.

| Variant | Sound servers that miss |
|---|---|
| As it is | 5 |
| Lag is averaged over 1 s and not 8, so roles move sooner | 8 |
| A feeder that lags by 10 ms calls its link impaired, so cities route round it | 5 |
| Both | 8 |
| No link is ever found thin, to bound what a better verdict could gain | 3 |
| All three | 2 |

Even the last misses, and it gives up what protects a link that is really thin.

**Test.** `known_issue_sound_servers_are_slow_until_starved_ones_have_lost_their_roles`, in `lab/sim/tests/simulated`.
