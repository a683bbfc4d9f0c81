# An observing cache lent its address to a stranger's purge

**Found by** a model tester of the pilot's fixes.

**Seen.** Two tiers passed `PURGE` to the intakes, and the publisher's `purge_from` held the front's address. A stranger with no token got 403 from the observing front, and yet the page was purged. All three caches did it.

**Cause.** An observer runs its own rules whatever the intake has said. Those proxied the request, and the cache behind vouched for the front as its sender.

**Fix.** The request that goes through those rules has `Fastly-Key: withheld`. An intake reads that header first, and goes by no address once there is a token. A mark of our own was considered, but every kind of tier behind would have had to learn it, and 0.6.0 never would. A Varnish with no room for the header passes nothing on.

**Cost.** The tier behind logs a 401 for each such purge. An observer there still runs its own rules.

**Test.** `test_nginx_lends_a_stranger_no_address`, and its twins for Varnish and Traffic Server.
