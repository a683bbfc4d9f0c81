# One small `PURGE` took 630 MiB of an intake

**Found** by a model tester of limits. A pattern of 11,000 hosts and a long path held an HTTP thread for seconds, and was charged
as 45 keys.

**Cause.** Every host was joined to every path before any limit applied.

**Fix.** The number of keys and their bytes are checked first, against 10,000 and 4 MiB.

**Cost.** None.

**Test.** `a_long_path_on_many_hosts_is_refused_before_it_is_spelled_out` in `crates/intake/tests/daemon/varnish.rs`.
