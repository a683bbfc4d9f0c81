# A 304 gave one variant to all of Varnish's readers

**Found by** a model tester of clients and caches.

**Seen.** A page varied by `Accept-Language`, but the origin's 304 named only `Accept-Encoding`. After a soft purge or an agent's restart, every reader got the German copy.

**Cause.** Varnish takes a 304's `Vary` in place of the stored one. The module revalidates where Varnish alone would not. The built-in edge and nginx already guarded against this.

**Fix.** The renewed object varies by the names of both.

**Cost.** A page that truly varies by less stays split until it is fetched whole.

**Test.** `test_a_304_with_a_shorter_vary_gives_no_reader_anothers_variant`.

## At a shield

The same tester saw an nginx child give `gzip` to readers who accept none. Varnish adds `Accept-Encoding` to `Vary` only as it filters a body, so a 304 took that name away. Varnish unzips for each reader, but the child goes by `Vary`.
The fix above mends that, unless `vcl_backend_response` sets or unsets `Vary`. So a shield also adds the name for a child whenever its object is zipped.
The test is `test_a_zipped_body_that_a_shield_has_renewed_reaches_no_reader_who_cannot_unzip_it`.
