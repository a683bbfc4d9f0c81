# A tag in a trailer that was not announced was lost

**Found by** a model tester of clients.

**Seen.** A purge of such a tag left the page in nginx, and in a shield's Varnish child.

**Cause.** nginx skips trailers. A shield dropped them for a child that had not asked for any.

**Fix.** The nginx module scans each chunked body that it is storing, and discards the file if a trailer has tags or caching rules. It asks a shield for trailers. For any child that does not, the shield breaks such a body off, as Varnish 7.1 alone would.

**Cost.** At a Varnish or Traffic Server child, or an nginx child of 0.5.0, the reader of such a page gets a broken reply. Announcing the trailer avoids that.

**Test.** `test_a_page_with_tags_in_a_trailer_that_was_not_announced_is_not_kept`.

**Rejected.** Adding the tags to the stamp, which is written before the body and has little spare room. nginx's own parser of chunks shows no trailer before 1.27.

[Traffic Server](traffic-server-lost-a-tag-in-a-trailer.md) and [the broken reply](a-shield-breaks-off-a-page-with-an-unannounced-trailer.md) were fixed later.
