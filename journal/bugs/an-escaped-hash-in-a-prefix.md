# Cloudflare's API refused a prefix with `%23`

**Found** by a model tester of clients. `news.example/c%23/intro` got 400 for the prefix `news.example/c#/`, which the sender
never wrote.

**Cause.** The folder that is also soft purged was cut from the unescaped path, and parsed again.

**Fix.** Its `#` is escaped again.

**Cost.** None.

**Test.** The prefixes of Cloudflare's API in `crates/intake/tests/daemon/vendors.rs`.
