# A sender who hung up lost its purge

**Found by** a model tester, at nginx with the manual's config. Many CMS plugins send a `PURGE` and do not wait.

**The kind.** One test sends a whole purge and then closes, resets or cancels, at once or while a first intake holds it. Before the fix:

| Server | Lost purges | Cause | Fix |
|---|---|---|---|
| nginx | Always | It ends a request whose client has gone | The module keeps the connection's read events from it, from the request's end until the reply |
| Traffic Server | Over TLS, which includes HTTP/2 | It allows a half-open connection only in the clear, and has no setting for the rest | If the transaction closes unanswered, the plugin sends a copy as an internal request |
| Intake and built-in edge | Over HTTP/2 | hyper drops a reset stream's work, and any request that it reads along with the connection's end | A purge runs in its own task, and the end shows one turn late |
| Varnish | None for that reason | But it passes HTTP/2's `:scheme` on as a header, so every such purge got 400 | The intake allows `scheme` |

**Not chosen.** `proxy_ignore_client_abort` is one line. By nginx's source it leaves `limit_req`, `auth_request`, and the second intake over HTTP/2, where a closed stream counts as an error.
I first gave every unsafe method such a task. That would have hidden from the built-in edge when the reader of a `POST` has left, which it counts against that address.

**Wrong guesses.** I took nginx's `rest` for zero when a request has no body, and it is -1. The test hid that over HTTP/1 by sending `Content-Length: 0`.
I also took Varnish's 400s for losses, until I read its log.

**Cost.** Traffic Server may send a purge twice. A purge over HTTP/2 keeps its memory and its place until it ends, as on HTTP/1.

**Limits.** A cache drops a connection whose HTTP/2 handshake it cannot finish, before any module runs. Traffic Server sends no copy of a purge with a body, since
without that it could purge more than was meant.
Of ten pipelined purges whose sender then closed, an intake, a built-in edge, nginx and Traffic Server each lost eight: the second reply cannot be written, and that ends the connection.
The built-in edge also lost 9 of 40 whose sender reset a TLS 1.3 connection at once, probably since the handshake fails if its session tickets cannot be written.

**A regression.** A model tester found that the first fix left nginx waiting for ever on any HTTP/2 purge with a `DATA` frame, even an empty one. nginx ends such a body with a read event,
which the module hid. It now hides only an event that reports a hang-up.

**Test.** `test_hang_ups.py`.
