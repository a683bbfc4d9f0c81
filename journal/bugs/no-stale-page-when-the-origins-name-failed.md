# nginx served no stale page when the origin's name did not resolve

**Found by** a model tester of caches.

**Seen.** Readers of a soft-purged page got 502 despite serve-stale.

**Cause.** After a failed lookup, nginx ends the request without trying a copy.

**Fix.** If the copy may stand in, the module turns the failure into an answer with no address. nginx then finds no live server, and falls back.

**Cost.** None.

**Later.** This fix [crashed on a timeout](a-dns-timeout-crashed-nginx.md), and [missed quick failures](a-quick-dns-failure-gave-502.md).

**Test.** `test_it_stands_in_when_the_origins_name_does_not_resolve`.
