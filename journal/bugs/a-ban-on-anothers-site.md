# `BAN` on another publisher's site emptied the token's own

**Found** by a model tester of clients. With the live site's token, `BAN http://staging.example/` got 200, left staging old and
emptied the live site.

**Cause.** Only keys that carry a host were checked against the token.

**Fix.** A `Host` or `X-Host` that another publisher owns gets 403, whatever the request picks.

**Cost.** None.

**Test.** `a_request_for_another_publishers_site_purges_nothing` in `crates/intake/tests/daemon/varnish.rs`.
