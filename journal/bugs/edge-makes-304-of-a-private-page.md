# The edge made a 304 of a new private page

**Found by** a model tester of the built-in edge.

**How it showed.** The origin sent 200 with a changed page under its old `Last-Modified`, and the reader got 304.

**Cause.** Replies that could not be stored were tailored to the reader's conditions like any copy.

**Fix.** The edge judges no condition on such a reply, `If-Range` included. It marks the URL as unshared, so the next readers' conditions go to the origin.

**Cost.** About once in 30 s for each such URL, a reader gets a whole page where the origin would have said 304.

**Test.** `only_the_origin_judges_a_readers_conditions_on_a_page_that_is_not_stored` in `crates/proxy/tests/proxy/validators.rs`.
