# Four regressions in the reading of purges and the record of refusals

**Found by** a model tester of those fixes. None was released.

| How it showed | Cause | Fix |
|---|---|---|
| An intake of 0.5.0 called a refused purge done | Its record had a low position | It has one that no stream reaches |
| `PURGEKEYS` with `node:(1\|2)` got 200 and missed | It was read only as a list | It is read both ways, or refused |
| `home,cG9zdDoxMg==` got 400 | It passed for the start of a tag | `=` no longer counts so |
| `explain` said that a refused request had purged a page | It took any record for a purge | A refused one explains only a copy that is still served |

Another model tester then found two more.

| How it showed | Cause | Fix |
|---|---|---|
| The tag `user$1` got 200 and missed, as in 0.5.0 | Its `$` passed for an anchor, which split it | A word in which an anchor could match nothing is purged whole too. So is any list under `PURGEKEYS` with no group or star |
| `explain` credited a purge from before the fetch, or denied any, when a refused one had taken effect | The last fix above left refused ones out | It names the refused one, and says that it got 503 |

The tests below have both.

**Tests.** `a_request_that_can_be_read_in_two_ways_purges_both_or_is_refused` has the second and third. `a_refused_request_lies_beyond_all_that_is_ever_done` has the first, and `a_refused_request_is_never_credited_with_a_purge` the last.
