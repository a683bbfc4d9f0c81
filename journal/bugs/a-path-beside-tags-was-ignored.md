# A `PURGE` with tags ignored its path

**Found** by a model tester of clients. `PURGE /hat` with `Surrogate-Key: hats` got 200, and `/hat` stayed old.

**Cause.** The target was never read once there were tags.

**Fix.** A target other than `/` is purged too. If it is a pattern, the request gets 400, as with a pattern in a header.

**Cost.** A client that sends `BAN` with tags to a path of its own must send it to `/`.

**Test.** `a_request_that_can_be_read_in_two_ways_purges_both_or_is_refused` in `crates/intake/tests/daemon/varnish.rs`.
