# A 304 gave one variant to all of Varnish's readers

**Found by** a model tester of clients and caches.

**Seen.** A page varied by `Accept-Language`, but the origin's 304 named only `Accept-Encoding`. After a soft purge or an agent's restart, every reader got the German copy.

**Cause.** Varnish takes a 304's `Vary` in place of the stored one. The module revalidates where Varnish alone would not. The built-in edge and nginx already guarded against this.

**Fix.** The renewed object varies by the names of both.

**A wrong turn.** At first it kept the old line whole, so a name that VCL adds piled up at each 304, until a proxy in front refused the reply. A model tester of caches found that.
Each name is now taken once (`test_a_name_that_vcl_adds_to_vary_does_not_pile_up_over_304s`).

**Cost.** A page that truly varies by less stays split until it is fetched whole.

**Test.** `test_a_304_with_a_shorter_vary_gives_no_reader_anothers_variant`.

## At a shield

The same tester saw an nginx child give `gzip` to readers who accept none. Varnish adds `Accept-Encoding` to `Vary` only as it filters a body, so a 304 took that name away. Varnish unzips for each reader, but the child goes by `Vary`.
The fix above mends that, unless `vcl_backend_response` sets or unsets `Vary`. So a shield also adds the name for a child whenever its object is zipped.
The test is `test_a_zipped_body_that_a_shield_has_renewed_reaches_no_reader_who_cannot_unzip_it`.
