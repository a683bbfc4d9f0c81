# A listed host was enforced if it came in `X-Forwarded-Host`

**Found by** a model tester of the pilot.

**Seen.** Behind a proxy that sends its own `Host`, loading the module had every page of a listed site fetched again. So it was for the site's `www.` twin.

**Cause.** The mode went by `Host` alone. Keys fall back on other names if that has no publisher.

**Fix.** `crates/shm/src/mode.rs` falls back in the same order, and observes only if every such host is observed.

**Cost.** With a list, a request for an unlisted host looks its publisher up once more.

**Tests.** `a_host_with_no_publisher_is_observed_if_all_that_give_it_keys_are`, and `test_a_listed_host_is_observed_behind_a_proxy_that_sends_its_own`.
