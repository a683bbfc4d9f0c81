# A shield never regained a page that its children had

**Found by** a model tester of the built-in edge.

**How it showed.** After a shield's restart, each expiry cost the origin one request for each child.

**Cause.** The shield passed each child's validator on, and could not store the 304.

**An attempt that was undone.** After a 304 that renewed no copy, the shield fetched the page whole. That is a second request, and is wasted if no other child wants that variant. `tests/caches/compare.py` then found that a shield cost the origin more than none (seeds 121252249 and 121252279), so it was taken out.

**Fix.** Such a 304 only marks the page as missing. The next child's request goes without its validators, and waiting children join it. So no request is added. If that reply cannot be stored, the shield does not try again while it remembers the URL. To strip the very first request would have fetched whole every page that only children can store.

**Cost.** One 304 becomes a whole fetch. A page whose 304 shows no lifetime is not regained.

**Test.** `a_shield_that_lacks_a_page_regains_it_…` in `crates/proxy/tests/proxy/tiers.rs`, and the two after it.
