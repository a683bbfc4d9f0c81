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

**A second round.** Of ten pipelined purges whose sender then closed, every server lost eight: the second reply cannot be written, and that ends the connection. Linux still gives a reader
all that came before a reset, so only the failed write matters.

| Server | Also lost | Fix |
|---|---|---|
| Intake and built-in edge | 9 of 40 on a new TLS 1.3 connection that was reset, since the tickets cannot be written | The socket below TLS discards what it cannot write. Later reads in the pipeline are skipped, and a download under way still ends the connection |
| nginx | | The module discards a purge's reply that cannot be written. It never writes again, as a second failure would make OpenSSL refuse reads |
| Traffic Server | One with a body, over TLS | It buffers the body, and the plugin sends the copy if that is blank |

My first copy at Traffic Server had the body too. It never reached a second intake, since Traffic Server drops a body at the first reply. A blank body means nothing, so the copy has none.
Buffering every body then turned the 400 for one of 5,000 bytes into a reset, so only short or chunked ones are buffered.

**What stays.** Varnish and Traffic Server saved 1 or 2 of 100 pipelined purges after a hang-up, and all 100 if the sender stayed. Neither calls a module for the rest.
A probe plugin tried to take them from Traffic Server's buffer. It gets no reader that marks where the next request begins, only the last block: the same 4,096 of 13,400 bytes at each request.
Over TLS the rest had left the kernel too. To the plugin, a sender of two purges and a sender of two and then more beyond that block look alike, and finding requests in the block would take a second
parser beside the cache's own. Varnish closes the socket inside its delivery, and I tried nothing there.
A cache also drops a connection whose HTTP/2 handshake it cannot finish. A purge behind a read is lost if that reply is still being sent, and at nginx after any failed write of it.

**A regression.** A model tester found that the first fix left nginx waiting for ever on any HTTP/2 purge with a `DATA` frame, even an empty one. nginx ends such a body with a read event,
which the module hid. It now hides only an event that reports a hang-up.

**Test.** `test_hang_ups.py`.
