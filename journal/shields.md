# Fetching through a shield

Partly replaced by [An operator's config runs once](a-config-runs-once.md): only the built-in edge is a shield now, and a late purge only checks a child's later copy.

**The problem.** A child stamps a copy with the start of its own fetch, but a shield's copy is older than that. If the child has a purge and the
shield lacks it, the child refills with the old page and keeps it after the receipt says `done`. Publishers elsewhere purge twice for this.

To see it, I turned off the two rules below, singly and together. `tests/caches/test_tiers.py` then keeps the old page after `done`, and so do both checkers,
on 12 and 24 real edges of all three kinds:

| Without | `bench tests/caches/tiers.toml`, reads after `done` | `tests/promises`, lane `outages` |
|---|---|---|
| The shield's wait for the demand | 559 stale of 5,349 | |
| The floor of dates | 9 of 5,396 | |
| Both | | 51 of 17,510 |
| Neither | 0 of 5,332 | 0 of 16,542 |

## Positions or ages

Only the last of these was built. The others were weighed by cases.

| Option | Result |
|---|---|
| The child sends its prefixes | It misses what the child has applied above a gap |
| It sends its highest positions | After a split that cut off both tiers, the child dates a purge by its clock, before the fetch that brought the old page. That is the second row above |
| It demands all that was sealed before its fetch | No shield can show that while an intake is silent |
| The shield sends its copy's age, and the child backdates its stamp | The child must replay every purge since, and keeps 30 s of them. An age of hours also rests on two clocks' rates |
| The same, but only back to the shield's confirmation | No waiting at the shield. But each miss replays some 12,000 purges in a burst, and a match is found only after the reply. Varnish and nginx would then have to fetch again in the middle of a request |
| **Highest positions, and a floor under later dates** | No clock, no replay and no retry. The reply is always right for the reader who caused it |

The floor is the start of the child's latest fetch through a shield. It is one word, and an edge without shields never raises it. It makes a late purge remove copies
fetched before it arrived, which `no-over-purge` forbids elsewhere. A floor for each copy would need a third time in each 32-byte slot, and the loss is
only a hit at the shield. Both checkers now allow it, for children alone.

A frame that dies with its intake leaves every node's prefix below its highest position until that intake returns. Shields would then refuse for hours. So a
demand also has a hash of the child's spans. Only a unit test covers that.

## A shield that is behind

I first meant it to fetch from the origin for the child. That needs a second kind of reader in three caches: one who may have only a body fetched after it came,
without validators. And a shield with an old table would ask the old origin. Refusing needs nothing new, since a child must pass over a dead shield anyway.

In a burst the child is nearly always ahead, so refusing at once is no good. `benchmarks/cache-hits/run BIN shields` reads 1,000 pages once at each of 12 edges, under
40,000 purges a second and 10% loss. The purges enter beside the children, 45 ms from the shield. HTTP has no delay there, so this is the longest wait: on a real path
the request travels about as far as the purge.

| | Origin requests | Readers' p50 |
|---|---|---|
| No shield | 12,000 | 5 ms |
| A shield that refuses at once | 9,056 | 4 ms |
| **One that waits up to 100 ms** | 1,000 | 46 ms |

A child that has applied a refused frame from a cut-off intake is refused by every shield beyond the split. It is unconfirmed by then, and asks the origin as it would without one.

## Keys

Passing on the origin's tag headers is not enough, since operators hide them, and add others in VCL. So the label has fingerprints. A stamp holds slots and not keys,
so a shield stores a list beside it, but only once a child has come. Other caches' hits cost one comparison more.

Three faults turned up by asking what an ordinary config does. Each has a test in `test_operators_tiers.py` that fails without its fix.

- A child that rewrites `/old/a` to `/new/a` is purged by `/old/a`, and its shield was not. The demand now carries the child's keys.
- A page that the shield assembles has its fragments' keys too, which are unknown when its headers go. Children do not keep it.
- A child that sends another `Host`, as nginx does by default, got a copy whose tags the shield had not read as any publisher's. I found this last, while writing the manual.
  The label must now have the publisher's key for everything, which the child never sends.

## An outage

The same benchmark then kills two of three intakes, and sends 12,000 reads in 6 s. These are origin requests, from one run each of a development build at a load of 25 to 60.

| | Zipf, of 1,000 pages | Ten hot pages |
|---|---|---|
| Built-in, without and with a shield | 11,300 and 8,077 | 7,670 and 1,186 |
| Varnish, without | 11,895 | 11,357 |
| With a shield that shares only a request in flight | 11,004 | 7,087 |
| **With one that holds children until the next 50 ms** | 7,619 | 1,211 |
| nginx, either way | 12,000 | 12,000 |

Holding them took the readers' p50 from 9 ms to 66. nginx locks only pages that it lacks, and its waiters poll every 500 ms, so it was left as it is.

I had hoped for more on the tail. A revalidation from a second ago would satisfy the staleness bound, but not a receipt, which does not wait for unconfirmed servers. So a page
that the whole tier reads under 20 times a second gains little.
