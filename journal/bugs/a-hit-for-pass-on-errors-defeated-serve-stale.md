# A hit-for-pass on errors defeated serve-stale in Varnish

**Found by** a model tester of caches.

**Seen.** With `return (pass(30s))` for a 5xx, every reader at an unconfirmed server got the error.

**Cause.** The lookup took the failure's marker for the page's own.

**Fix.** It first asks whether a marker is one that a failure or a refusal has left.

**Cost.** None.

**Test.** `test_it_stands_in_although_errors_become_a_hit_for_pass`.
