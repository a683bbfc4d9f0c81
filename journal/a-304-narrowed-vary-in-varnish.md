# A 304 gave one variant to all of Varnish's readers

**Found by** a model tester of clients and caches.

**Seen.** A page varied by `Accept-Language`, but the origin's 304 named only `Accept-Encoding`. After a soft purge or an agent's restart, every reader got the German copy.

**Cause.** Varnish takes a 304's `Vary` in place of the stored one. The module revalidates where Varnish alone would not. The built-in edge and nginx already guarded against this.

**Fix.** The renewed object varies by the names of both.

**Cost.** A page that truly varies by less stays split until it is fetched whole.

**Test.** `test_a_304_with_a_shorter_vary_gives_no_reader_anothers_variant`.
