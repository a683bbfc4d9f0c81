# A publisher with thousands of hosts could not make a token

**Found by** a model tester of heavy loads.

**How it showed.** With 5,000 hosts and one token, a request for a second got 409.

**Cause.** The limit of 128 KiB of tokens was compared with the whole record.

**Fix.** Only the tokens count.

**Test.** `a_publisher_with_thousands_of_hosts_can_make_a_token` in `crates/intake/tests/daemon/many_hosts.rs`.
