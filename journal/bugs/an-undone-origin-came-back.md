# An origin that had been undone came back

**Found** by a model tester of receipts, in [the edge's record of its routes](an-edge-that-starts-in-a-split-is-not-waited-for.md).

**How it showed.** An origin was changed and changed back while an edge was cut off. The edge caught up, and receipts were `done`. It then restarted
beside an intake that was stuck at the version in between, and served the abandoned origin's page.

**Cause.** The record was rewritten only when the routes differed from its own. An edge that skips versions cannot tell that from its two ends, so the record still allowed every version since the first.

**Fix.** The record stands only while the edge has had every version since. The table's marks of changed origins would be more exact, but an edge's snapshot lacks them.

**Cost.** One synced write whenever an edge skips a version, as after a start or when changes come in a bunch.

**Test.** `nor_by_a_version_that_it_skipped_though_the_next_put_the_routes_back`, in `crates/agent/src/registration.rs`.

**A twin.** A model tester of that fix brought it back with a disk that was read-only between the two changes. The first write never landed, so the old record looked sound again. A change of routes now outdates every earlier record, as a skipped version does.
The test is `nor_by_a_version_that_was_undone_before_it_could_be_written`.
