# One 503 from the origin cost an unconfirmed Varnish its copy

**Found by** a model tester of clients and connectors.

**How it showed.** Once the agent was back, a copy that nothing had purged was gone.

**Cause.** The reply's hit-for-miss marker replaced the object that was being revalidated.

**Fix.** Such a reply goes through `vcl_backend_error`, whose objects replace nothing.

**Cost.** Those readers get the origin's status, but Varnish's error page and no `Retry-After`.

**Test.** `test_an_error_from_the_origin_does_not_cost_an_unconfirmed_copy` in `tests/caches/test_varnish.py`.

That fix has been [replaced](an-error-hid-a-copy.md), and its cost is gone.
