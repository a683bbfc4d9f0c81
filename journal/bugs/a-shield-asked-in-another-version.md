# A shield asked in another version of HTTP than its child

**Found** by a model tester of caches, with stock nginx as both child and origin. Through a shield, readers who accept no gzip got it, and `ssi` and `sub_filter` did not run.

**Cause.** nginx asks in HTTP/1.0 by default, and as an origin it compresses only for HTTP/1.1. So many configs never see gzip, by luck. The shield always asked in HTTP/1.1.
The comparison missed it, since its origin's pages named a request's path and headers but not its version.

**Fix.** The version is part of the request like any header: the shield asks in it, and keeps copies apart by it.

| Option | Why not |
|---|---|
| The shield removes `Accept-Encoding` | It alters the request, and mends one origin's habit only |
| The child asks its shield in HTTP/1.0 | A body that breaks off between the tiers could look whole. So the demand carries the version |

**Cost.** For such a child the shield opens a connection for each fetch, and cannot tell that a body of no stated length has broken off. The child alone would do the same.

**Tests.** `test_the_origin_is_asked_in_the_childs_version_of_http`, and every page of `compare.py` now names the version.
