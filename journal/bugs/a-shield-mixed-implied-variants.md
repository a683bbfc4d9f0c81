# An nginx shield mixed the variants that its built-in child keeps apart

**Found** by a model tester of shields. With an origin that sends no `Vary`, a reader who takes no gzip got it, and another got a
different site's `Access-Control-Allow-Origin`.

**Cause.** The child implies those two names, but took a shared reply to be for its own request.

**Fix.** It asks the origin if a shared reply has a coding that its reader does not name, or allows another site, and `Vary` does
not explain that.

**Cost.** A fetch for each such reader's first miss. A reply that was stored for a reader with no `Origin` is still shared.

**Test.** Two cases of `a_shields_copy_that_this_edge_would_not_share_goes_to_no_reader` in `crates/proxy`.
