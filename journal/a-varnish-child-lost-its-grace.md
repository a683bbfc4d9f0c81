# A Varnish child lost its grace when the origin was down

**Found by** a model tester of clients and caches.

**Seen.** With `beresp.grace = 6h`, a dead origin and a shield with no copy, the child served its own copy once, and then 503.

**Cause.** The shield labels its own error page. The child took that for the origin's reply, which replaces an object, where a failed fetch does not.

**Fix.** As nginx does: with a stale object that the gate allows, a 502, 503 or 504 from the shield counts as its failure, and the origin is asked.

**Cost.** An origin that sends those statuses itself gets such a request twice.

**Test.** `test_a_child_keeps_its_grace_when_its_shield_cannot_reach_the_origin`.
