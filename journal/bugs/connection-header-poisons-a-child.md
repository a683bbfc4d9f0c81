# One reader's `Connection` header decided what a child stored

**Found by** a model tester of the guards.

**How it showed.** An nginx passed on `Connection`. A reader named `X-Forwarded-Proto` in it, and every later reader got the origin's redirect as a hit.

**Cause.** The shield removed whatever `Connection` named, and the child stored the reply as if the origin had seen it.

**Fix.** A shield refuses a request that would lose any header but `Connection`, `Keep-Alive`, `Proxy-Connection` and `TE`. The child then asks the origin. That covers `Upgrade` and `Proxy-Authorization` too, and every kind of child.

**Cost.** Such a request takes one more round trip, and is not shared between children.

**Test.** `test_the_origin_gets_a_header_that_a_readers_connection_names` in `tests/caches/test_children.py`, and `a_request_that_a_child_could_not_use_is_refused_before_the_origin_is_asked`.
