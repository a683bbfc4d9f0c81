# A `POST` invalidated nothing if its HTTP/2 reader had left

**Found by** a model tester of the built-in edge.

**How it showed.** The origin saved a comment and answered 200, and the edge went on serving the page without it.

**Cause.** The request to the origin was dropped with the reader's stream.

**Fix.** A request with an unsafe method has a task of its own.

**Cost.** It keeps its place in the publisher's share until the origin answers, as it already did on HTTP/1.1.

**Test.** `a_post_invalidates_its_page_though_its_reader_has_left` in `crates/proxy/tests/proxy/uploads.rs`.
