# Waiting readers asked a former origin after the change was done

**Found by** a model tester of the built-in edge.

**Seen.** Nine readers waited behind a slow fetch of a private page while the origin changed. Three seconds after the change was done, each sent a new request to the former origin.

**Cause.** A request was routed once, when it came. Nothing looked at the table or the origin lease again.

**Fix.** The edge checks the leases and the host's generation just before it writes any request to an origin, and so after every wait for a turn, a name or a connection.
A read that fails the check is routed again. A request that bypasses the cache gets 503, since its body has been handed on.

**Cost.** One or two lookups of the host for each fetch.

**Tests.** `a_reader_who_waited_through_a_change_of_origin_goes_to_the_new_one` and `a_reader_who_waited_past_the_origin_lease_asks_no_origin`.
