# A shield breaks off a page with a tag in an unannounced trailer

**Since then,** [no reader joins such a body](../bodies-that-await-trailers.md). That replaced the fixes and tests for joiners below, and closed what they left open.

**Found by** a model tester of the fix for such tags.

**Seen.** At a Varnish child, 8 of 8 reads ended without the last chunk, even for a private page. With 0.5.0 they were whole, but a purge of the tag missed.

**Cause.** The shield breaks the body off on purpose, since nothing else keeps a child that reads no trailers from storing it once the headers have gone.

**Fix.** Both now ask the shield for its trailer. Traffic Server's plugin [reads it](traffic-server-lost-a-tag-in-a-trailer.md). Varnish fails a body at a trailer's first byte, so the module reads the rest, and if
that is the shield's it kills the object and ends the body as whole. For the next two minutes the page is a hit-for-miss.

**Cost.** A child that joins another's fetch at the shield still gets a broken body. If another reader has joined Varnish's first such fetch, it still breaks off for both, since that reader may have come after a purge of the tag. A Varnish after 8.0 might skip trailers unseen, so it asks for none.

**Tests.** `test_trailers_varnish.py` and `test_also_through_a_shield_and_the_page_is_whole`.
