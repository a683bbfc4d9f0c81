# An unchanged `ETag` defeated a hard purge on a cut-off server

**Found by** a model tester of the manual's assumptions.

**How it showed.** After `done`, a cut-off server went on serving the old page on the origin's 304s.

**Cause.** An unconfirmed server revalidated by `ETag`, though the purge that it lacks may be hard. So did a server after a sweep.

**Fix.** `Trust::usable`, which every kind of cache goes by, allows no validator in either case. The copy stays until a reply replaces it, so one that is not read in a split, or whose origin fails, is a hit again afterwards.

**Cost.** The origin or shield gets as many requests as before, but each reply has a body. While a server is unconfirmed, it downloads about as much as its readers do, less what they share. A sweep costs each server one download of each copy that is read again. The bytes were not measured. A publisher cannot yet choose the former behaviour.

**Test.** `no_etag_saves_a_copy_that_may_have_missed_a_hard_purge` in `crates/proxy/tests/proxy/unconfirmed.rs`, and `test_a_publishers_own_bound_holds_whatever_befalls_the_agent` for the other caches.

**Later.** The rule for sweeps cost every copy at a power cut with one intake missing, and was [taken back](checking-copies-in-place-of-emptying.md), and then [brought back](../hard-purges-stay-hard.md).
