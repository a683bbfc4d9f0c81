# nginx served no stale page when the origin's name did not resolve

**Found by** a model tester of caches.

**Seen.** Readers of a soft-purged page got 502 despite serve-stale.

**Cause.** After a failed lookup, nginx ends the request without trying a copy.

**Fix.** If the copy may stand in, the module turns the failure into an answer with no address. nginx then finds no live server, and falls back.

**Cost.** None. The module wraps the lookup at the end of the event loop's turn. By the source, a request that joins another's lookup in the very turn in which that fails still gets 502.

**Test.** `test_it_stands_in_when_the_origins_name_does_not_resolve`.
