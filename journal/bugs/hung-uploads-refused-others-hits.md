# Uploads to a hung origin had other publishers' hits refused

**Found** by a model tester of clients. While 950 HTTP/2 uploads of 20 KB waited for one origin, another publisher's cached page got 503.

**Cause.** Such an upload widens its connection, which costs the server 384 KiB. The publisher's share counted only a narrow connection, and not the stream either.
So the server's memory was used up when the publisher had a third of its share.

**Fix.** The server tells the handler what a request holds: its stream, and its part of a connection that is wide or is about to be.

**Cost.** Of 1 GiB, one publisher can have about 550 such uploads waiting, each on its own connection. A request on a wide connection costs one more allocation.

**Test.** `uploads_to_a_hung_origin_leave_memory_for_other_publishers_streams` in `crates/proxy`.

## Reads from before the upload

**Found** by a model tester of that fix. 1,400 readers waited for a hung origin, and then each posted 40 KB on the same connection. The read had paid for a narrow connection, and kept a wide one, so other publishers' hits got 503 again.

**Fix.** While memory is short, a wide HTTP/2 connection gives way after 1 s if none of its waiting requests counts the width in a share. **Cost.** Those requests are cut off, whichever publisher they are for.

**Test.** `reads_that_wait_on_connections_which_an_upload_has_widened_give_way`.

## Reads beside other requests

**Found** by a model tester of the second fix, in two ways. A hit each second kept such a connection from being timed out. And a read that came with 20 hits paid a twenty-first of the width, and kept all of it.

**Fix.** The connection sums what its waiting requests pay, and tells a new one at least the rest. While memory is short, it gives way once it has been underpaid for 1 s with a read that has stalled, however busy it is otherwise. The first version also cut replies that were arriving, which a model tester found.

**Cost.** While memory is short, the slower of two reads after an upload can be cut off if it waits over 1 s.

**Tests.** The two `a_widened_connection_…`.
