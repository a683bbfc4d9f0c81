# `explain` missed the copies that a shield keeps for its children

**Found** by a model tester of clients. It said that a built-in shield held no copy, while that served one to nginx children.

**Cause.** A shield adds a digest of the child's own cache key to its key, and `explain` cannot guess those.

**Fix.** The store keeps such keys in order, and `explain` shows the first 32 for a URL.

**Cost.** An ordered insert for each fill on behalf of such a child.

**Test.** `explain_shows_the_copies_that_a_shield_keeps_apart_for_its_children` in `crates/proxy`.
