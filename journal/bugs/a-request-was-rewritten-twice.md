# A Varnish child rewrote a request twice when its shield failed

**Found by** a model tester of Varnish and nginx.

**How it showed.** The origin was asked for `/site/site/price`, and the child kept its 404.

**Cause.** The retry ran the operator's `vcl_backend_fetch` on the `bereq` that it had already changed.

**Fix.** `bereq` is put back first. The first attempt left `bereq.retries` at 1, and a second tester showed that a rewrite under `bereq.retries == 0` was then lost. So that is put back too. `try_shield` also leaves alone any method but `GET`, so a `POST` that VCL caches is not sent twice.

**Cost.** Passing a shield over no longer shows in `bereq.retries`.

**Test.** `test_a_request_is_rewritten_once_when_the_shield_fails` in `tests/caches/test_varnish_tiers.py`.
