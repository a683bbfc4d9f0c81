# Traffic Server lost a tag in a trailer that was not announced

**Since then,** [no reader joins such a body](../bodies-that-await-trailers.md). That replaced the fixes and tests for joiners below, and closed what they left open.

**Found by** the model that fixed the same bug in nginx.

**Seen.** A purge of such a tag was done, and the old page stayed.

**Cause.** Traffic Server's parser of chunks consumes trailers, and no hook or transform sees them.

**Fix.** For a chunked reply that may be stored, the plugin has the origin's connection tell it of each read, and passes that on to Traffic Server. It reads the body's end backwards.
If a trailer has tags or caching rules, or if it has missed the end, it drops the copy and closes the connections of readers who had joined the body. The page is then not stored until it comes without such a trailer.

| Option | Why not |
|---|---|
| Scan from the start, as in nginx | A reader of the connection's buffer would have to outlive failed attempts, which call no hook |
| Watch what the reader is sent | A transform or HTTP/2 removes the trailers first |

**Cost.** Each such body is copied once more, and each hit takes one of 1,024 locks. Neither was measured. A reader who joins the first fetch of such a page gets a broken reply, as at the built-in edge.

**Limit.** An ESI fragment's request that joins that first fetch has no connection to close.

**Test.** `test_trafficserver_trailers.py`.

## What that fix missed

A model tester of the cache modules found these. Their tests are in the same file.

| Seen | Cause | Fix |
|---|---|---|
| A plain chunked page was dropped if its first reader got a 304 | The transfer then begins outside any hook, so the body's end was not seen | That reader gets the whole page with a 200 |
| After a shield's refusal, a page with a tag in its trailer outlived a purge | `TSHttpTxnIsCacheable` still goes by the previous reply's `no-store` | A shield's dropped reply loses its caching rules. After a followed redirect, the plugin assumes that the reply may be stored |
| An HTTP/1.0 reader who joined the body took a part of the old page for the whole | Its reply ends when its connection does | It goes to the origin and does not join |
| A reader who joined just after a line `0` in the data got the old page | The data passed for the last chunk, so the reader was not noted | Every reader who can be cut off is noted |

**Limits**, from reading the code. A chunked page is still dropped if its first reader gets a 412. Joiners were [mended again](joiners-who-could-not-be-cut-off.md).
