# Unread private replies had every miss refused

**Found by** a model tester of the edge's fixes.

**How it showed.** One client took a private page a byte at a time on 85 HTTP/2 connections. The misses of a publisher that it never named got 503.

**Cause.** A reply that is not stored holds its request to the origin until it has been read. Unread replies gave way only when memory ran out, and the requests ran out first.

**Fix.** Such a reply that waits for its reader is counted with slow uploads, and gives way by the same rule.

**Cost.** One more task for each such reply, not measured. One address's slow replies and uploads have a third of `max_fetches`, and beyond that some break off.

**Test.** `one_connections_unread_replies_give_up_their_fetches` in `crates/proxy/tests/proxy/uploads.rs`.
