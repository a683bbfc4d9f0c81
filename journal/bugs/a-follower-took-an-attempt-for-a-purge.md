# A follower took an attempt for a purge

**Found by** model testers of the feed, of users' reports and of access.

**Seen.** Behind a ready `larkspur follow`, readers got old pages:

- Squid kept each page with `Vary`, and those that it had yet to index after a restart.
- A cache that keeps the schemes apart kept the copy for HTTPS.
- A front cache fetched the old page again from the one behind.
- An empty `--flush-with`, or two caches in one `--purge-to`, purged nothing.

A URL with `%27` emptied the cache, and `/blog/..%5Cprices` purged `/prices`. One that Varnish found too long stopped the follower for good.

**Cause.** One bare `PURGE` went to all caches at once, through a client that rewrote its target. Any 2xx or 404 counted, and most other outcomes were tried for ever.

**Fix.** [Only evidence counts](../a-follower-needs-evidence.md). Each target goes as it is written, and as browsers escape it, for each scheme, to one cache after another. A URL that fails
three times while the cache answers a probe goes to the command. Options that can purge nothing are refused, and the command runs under `sh -eu`. The manual's example is now Varnish.

Sending only the written target would have made a new bug. A purge of `?q=d'arc` used to reach the browsers' `%27` by the client's escaping.

**Cost.** Four requests for each URL. Squid needs the command for every purge. A cache that is down now also holds up the current lines of those named after it.

**Test.** `tests/clients/test_follow.py`, which takes its Varnish from the manual, `an_address_names_one_cache_and_at_most_a_plain_folder` and `a_command_must_name_something_to_run`.
