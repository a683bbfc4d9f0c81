# nginx never used an `upstream` of shields over TLS

**Found by** a model tester of guards.

**Seen.** With the manual's config and `https://`, every fetch went to the origin.

**Cause.** Each certificate was checked against the block's name, `shields`.

**Fix.** It is checked against the name in that shield's `server` line. The block's name still counts if it has a dot, or if the server is given by its address.

**Cost.** A certificate that has only a block's name without a dot no longer fits a server that is given by name.

**Test.** `test_a_shield_is_asked_over_tls_only_if_its_certificate_fits`.
