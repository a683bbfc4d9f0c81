# A shield breaks off a page with a tag in an unannounced trailer

**Found by** a model tester of the fix for such tags.

**Seen.** At a Varnish child, 8 of 8 reads ended without the last chunk, even for a private page. With 0.5.0 they were whole, but a purge of the tag missed.

**Cause.** The shield breaks the body off on purpose, since nothing else keeps a child that reads no trailers from storing it once the headers have gone.

**Still open**, with no test that is expected to fail. The shield could remember such a page, and announce the trailer from the second read on. That was not built. An origin that announces the trailer avoids it.
