# A built-in shield hid from the origin that its child does ESI

**Found** by a model tester of shields. The origin saw no ESI in `Surrogate-Capability`, so it put one reader's fragment into a
public page, and both tiers stored that.

**Cause.** The shield replaced a child's header as it does a reader's.

**Fix.** It adds its own capability to a child's, and keeps such pages apart by a digest of the header. The other headers that
name a reader or a front end are still dropped. They are in no cache key, and a child passes on those that a reader made up.

**Cost.** One more copy at the shield for each kind of child.

**Test.** `the_origin_hears_that_a_child_does_esi_and_nobody_else_gets_that_page` in `crates/proxy`.
