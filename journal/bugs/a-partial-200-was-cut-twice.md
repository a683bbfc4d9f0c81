# A partial 200 was cut twice

**Found by** a model tester of the built-in edge.

**How it showed.** An origin answered a range with 200, `Content-Range` and only the part. The reader got a 206 with other bytes.

**Cause.** The edge took any unstored 200 for the whole page.

**Fix.** It cuts no unstored reply that has `Content-Range`.

**Cost.** None.

**Test.** `a_part_that_the_origin_sends_with_200_is_not_cut_again` in `crates/proxy/tests/proxy/ranges.rs`.
