# An edge that joined with `--ca` answered every `PURGE` with 503

**Found by** a model tester of the manual's assumptions.

**How it showed.** The reply said to send the purge again, which could never succeed.

**Cause.** `node join` copied the intakes' URLs into the config, and not their authority.

**Fix.** It copies the certificates, and names them in `intake_ca`. That setting is new, since `origin_ca` would let the authority vouch for origins too.

**Test.** `an_edge_that_joined_with_a_private_authority_…` in `crates/larkspur/tests/operate/configs.rs`.

**Afterwards.** A model tester of the fix found that a pipe for `--ca` left an empty file. It is now refused.
