# One loop for every HTTP connection

**The problem.** The edge and the intake each had a loop. The intake's made idle connections give way and answered a client that
half-closed. The edge's did neither, and neither counted memory. Adding HTTP/2 to both would have made four.

The shared loop tells the protocols apart by HTTP/2's preface, which serves for ALPN and prior knowledge alike. `hyper-util`'s automatic
builder does the same, but the intake must know the answer first: its tap, which keeps a target as it was sent, works only on HTTP/1.

## Who is waiting for whom

hyper hands a whole body to its HTTP/2 layer and ends the request, so a long download looked like an idle connection. Counting bytes on the
socket would let a client stay for ever on pings. So each chunk of a reply reports when it advances and when it is dropped. That one
signal times out a stalled stream, holds the stream's memory until it is really free, and keeps a slow reader to two chunks.

With 3,000 connections, each took 24 KiB, 30 with TLS, and 50 with TLS and HTTP/2. They are counted as 24, 40 and 64.

## Found on the way

- Browsers send each cookie as its own header. The origin got them joined with `;`, while `Vary` compared them joined with `,`.
- hyper sends a body in reply to `HEAD` on HTTP/2, so the loop removes it.
- A late range of a body that was still arriving began with empty chunks, which HTTP/2 would send as frames.
- HTTP/2 clients often state no length. The intake reserved 4 MiB for each such purge, and answered 429 to about half of 60 at once.

The proxy's tests of sharing, forwarding and purging run a second time over HTTP/2.

## Cost

CPU for one request, in development builds. The rivals ran at the same time on one core, so that a busy machine (load 35 to 60) slowed
them alike. That also empties the processor's caches, which magnifies the differences. Each figure is the median of five or seven runs.

| | ab9aa33 | This loop |
|---|---|---|
| A hit, first version | 24.9 µs | 25.1 |
| A hit, polling timers only when they are due | 17.4 | 16.8 |
| A one-purge request at an intake, first version | 32.6 | 38.1 |
| The same, polling timers only when they are due | 35.0 | 39.3 |

The intake is still a tenth dearer than it was. The commit before this loop was already 2 to 6% dearer, and the rest is cache misses on the
loop's state. A hand-written waker in place of `FuturesUnordered`, with a short cut for replies of one chunk, gained nothing that whole runs could show, and was dropped.
A profile later put the set at 0.7 µs a request, so f0cc504 has such a waker after all. [An intake's threads](intake-threads.md) has the result.
