# A 304 came before a purged trailer

**Since then,** [no reader joins such a body](../bodies-that-await-trailers.md). That replaced the fixes and tests for joiners below, and closed what they left open.

**Found by** a model tester of the caches.

**How it showed.** A page was still arriving at a built-in edge, and its tag came in an unannounced trailer. After that tag's purge was `done`, a browser that had the old page got 304, and a `HEAD` got the old `ETag`.

**Cause.** A reader who joins such a body is protected only by its breaking off. These replies have no body.

**Fix.** If the body has no stated length, a reply without it waits for its end. If the copy is not kept, the reader asks the origin alone. At first it also did so after 2 s. A tester showed that each such fetch displaced the arriving body, so a slow page was never stored.

**Cost.** Such a reply takes as long as the body does. Such a read is counted as a hit as well.

**Test.** `no_304_or_head_comes_from_a_body_…` in `crates/proxy/tests/proxy/sharing.rs`.
