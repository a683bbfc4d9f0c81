# A Varnish child lost its grace when the origin was down

**Found by** a model tester of clients and caches.

**Seen.** With `beresp.grace = 6h`, a dead origin and a shield with no copy, the child served its own copy once, and then 503.

**Cause.** The shield labels its own error page. The child took that for the origin's reply, which replaces an object, where a failed fetch does not.

**Fix.** A 502, 503 or 504 from the shield makes a background fetch fail, once `vcl_backend_response` has run.

**A wrong turn.** At first the child asked the origin then. A model tester of caches showed that every read reached an overloaded origin, whose 503 the shield had kept to spare it.

**Cost.** The child cannot tell the origin's own 503 from the shield's, so neither ends the grace.

**Tests.** `test_a_child_keeps_its_grace_when_its_shield_cannot_reach_the_origin` and the next.
