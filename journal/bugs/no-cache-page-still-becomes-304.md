# A new `no-cache` page became a 304

**Found by** a model tester of the built-in edge.

**How it showed.** The origin always answered 200 with a new body, a fixed `Last-Modified`, and `no-cache` or `max-age=0`. A reader who sent that date got 304, and kept the old page.

**Cause.** Such replies are stored, so `share` applied the reader's conditions to them, unlike [a private page](edge-makes-304-of-a-private-page.md).

**Fix.** The edge makes a 304 of a page that serves one reader only if the origin has itself said 304.

**What remains.** A hit on a page with a lifetime still answers by its validators. The request of a reader who has an earlier body under the same date is the same as that of one who has this body.

**Cost.** A reader who has such a page gets it whole when the edge has to fetch it whole.

**Test.** `a_new_no_cache_page_under_its_old_date_reaches_its_reader` in `crates/proxy/tests/proxy/sharing.rs`.
