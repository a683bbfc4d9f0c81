# A new `no-cache` page still becomes a 304

**Open.** Found by a model tester of the built-in edge, in 2 of 2 runs. 0.5.0 has it too.

**Steps.**

1. Have an origin always answer 200 with a new body, a fixed `Last-Modified`, no `ETag`, and `Cache-Control: no-cache` or `max-age=0`.
2. Read the page through a built-in edge. Read it twice more with that date in `If-Modified-Since`.

The reader gets 304 with `fwd-status=200`, and so keeps the old page. RFC 9111 allows that for a stored reply, by the tester's reading, but the manual's assumptions do not name `Last-Modified`.

**Control.** With `private` there is no 304, since [that case is fixed](edge-makes-304-of-a-private-page.md).

**Likely cause.** These replies are stored, so `share` still applies the reader's conditions to them.
