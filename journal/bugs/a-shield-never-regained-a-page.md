# A shield never regained a page that its children had

**Found by** a model tester of the built-in edge.

**How it showed.** After a shield's restart, each expiry cost the origin one request for each child.

**Cause.** The shield passed each child's validator on, and could not store the 304.

**Fix.** If a 304 renews no copy and shows that the page could be stored, the shield fetches it whole, and waiting children join that fetch.

**Cost.** One whole fetch. If the page then proves unfit to store, that is repeated every 30 s at most.

**Test.** `a_shield_that_lacks_a_page_regains_it_at_a_childs_revalidation` in `crates/proxy/tests/proxy/tiers.rs`.
