# A shield never regained a page that its children had

**Found by** a model tester of the built-in edge.

**How it showed.** After a shield's restart, each expiry cost the origin one request for each child.

**Cause.** The shield passed each child's validator on, and could not store the 304.

**Open. One attempt failed.** After a 304 that renewed no copy, the shield fetched the page whole. That is a second request, and is wasted if no other child wants that variant. `tests/caches/compare.py` then found that a shield cost the origin more than none (seeds 121252249 and 121252279), so it was taken out. Sending the first request without the child's validator would cost no second one, and is untried.

**Test.** `known_issue_a_shield_that_lacks_a_page_…` in `crates/proxy/tests/proxy/tiers.rs`.
