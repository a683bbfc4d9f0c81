# Two URLs with a port in one string purged neither

**Found** by a model tester of clients. `news.example:8443/a news.example:8443/b` got 200 as one URL. So did Unicode hosts.

**Cause.** The search for a second URL had its own, narrower idea of a host.

**Fix.** It uses `Host::parse`.

**Cost.** A few more real paths get a needless reading.

**Test.** `a_second_url_is_found_in_any_spelling_of_its_host` in `crates/intake/tests/daemon/meaning.rs`.
