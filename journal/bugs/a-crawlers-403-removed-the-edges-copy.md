# A crawler's 403 removed the built-in edge's stale copy

**Found by** a model tester of the guards.

**How it showed.** After a crawler got 403 for an expired page, browsers got the origin's 503 in place of the copy that `stale-if-error` allowed.

**Cause.** Every status but a failure counted as a new version of the page.

**Fix.** The edge goes by `larkspur_policy::displaces`, as the other caches do.

**Cost.** A page that the origin now forbids to all can stand in for an error until its window ends, or it is purged.

**Test.** `one_readers_403_leaves_the_copy_that_stands_in_for_an_error` in `crates/proxy/tests/proxy/sharing.rs`.
