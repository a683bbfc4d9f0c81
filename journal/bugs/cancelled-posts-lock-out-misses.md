# Cancelled `POST`s had every miss refused

**Found by** a model tester of the edge's fixes. No release had it.

**How it showed.** One HTTP/2 connection sent `POST`s to a slow page on 14 hosts, and reset them. The misses of a publisher that it never named then got 503.

**Cause.** [A `POST` goes on without its reader](post-of-a-departed-reader.md), so the limit on a connection's streams no longer bounded them.

**Fix.** Such requests share a sixth of the room for requests, by publisher. Once a publisher's part is full, an address that has left a request open gets 503 for further unsafe requests to it. Ending the oldest instead would have lost their invalidations.

**Cost.** Readers behind one address are refused together, though only their unsafe requests.

**Test.** `a_client_that_leaves_many_posts_is_refused_more_and_misses_go_on` in `crates/proxy/tests/proxy/uploads.rs`.
