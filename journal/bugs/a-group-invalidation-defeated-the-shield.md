# A group's invalidation defeated the shield

**Found by** a model tester of the built-in edge.

**How it showed.** After `Cache-Group-Invalidation` at a child, its shield fetched pages of all other groups again.

**Cause.** A page's groups are not known before it is fetched, so the child demanded a newer copy of every page.

**Fix.** The child notes when each group was invalidated, and compares the keys in the shield's label. Only if the copy may be older does it ask again, for a newer one.

**Cost.** A second request to the shield for pages of that group, and 256 KiB.

**Test.** `a_group_invalidated_at_a_child_leaves_its_shields_other_groups_alone` in `crates/proxy/tests/proxy/tiers.rs`.
