# A copy outlived a publisher that the cache never heard of

**Found by** a model tester's record under faults, in 1 of 1,771 reads after a removal, and once in an earlier run.

**Seen.** Traffic Server answered `no-publisher; hit` just after the publisher's removal had got 200. The record and the agent's log give the order:

| Time, s | |
|---|---|
| 113.6 | The server is cut off, with version 446 of the table. Its agent is then killed, so nothing waits for its lease |
| 114.5 | Version 447 adds the publisher |
| 114.7 | The server fetches the page, as one of a host with no publisher |
| 119.2 | The removal is sent, and becomes version 468 |
| 125.6 | A new agent puts version 491 in force in one step, and is confirmed |
| 127.3 | The copy is a hit |

**Cause.** An agent compares the table with the gate's hosts. A host that has had a publisher only in between is in neither, so nothing ended its copies. That publisher's purges could not match them either, since their stamps lack its keys.
So this was an old page after `done`, and not only a copy that stayed too long. A listed host has a generation against just this, and one under a wildcard has the wildcard's. A host with no publisher had none.

A reboot had the same hole. If a host came and went after the last checkpoint, the purge that ended its copies was lost with the gate.

| Option | Verdict |
|---|---|
| An agent that skips versions drops or checks every copy with no publisher | Not built. Any absence would cost copies that nothing touched, and so would a busy table, whose versions come in batches. It also misses a copy whose config rewrote the host to another publisher's |
| Never serve such a host unchecked | Not built. It ends caching for the sites on that cache which do not use Larkspur |
| The table keeps one version for each of a few thousand buckets of names | Not built. A bucket that a removed host shares with a config's internal host would empty the cache |
| **The table keeps each name that it has unlisted, with the version** | Chosen. It is exact: an agent ends the copies of each name that was unlisted after the version which its gate follows |

**Cost.** Intakes already keep every former host. Now edges do too, at about 50 bytes and the name, and a snapshot's public part has each name. Changes are encoded as before. A snapshot of an earlier release has no such list.

**Tests.** `test_a_publisher_that_came_and_went_…` in `tests/caches/test_restarts.py`, for an absent agent and for a reboot. Before the fix, 12 of 12 such copies were hits in each cache, and 20 of 20 in nginx after the reboot.
`an_edge_that_skips_versions_learns_which_hosts_came_and_went_in_them` has the table's part.
