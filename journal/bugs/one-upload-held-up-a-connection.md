# One stalled upload held up every other on its HTTP/2 connection

**Found** by a model tester of clients. Behind a load balancer that shares one connection, a small `POST` to one publisher waited
while another's origin did not read a large one.

**Cause.** The connection's window was no larger than one stream's, so unread data of one stream closed it.

**Fix.** The connection's window covers all 100 streams. Each stream pays for what it can leave unread, from the server's memory
and from its publisher's share of waiting readers.

At first the server's charge lasted until the reply had ended. A second tester showed that 1,680 event streams after a `POST` then had
other publishers' hits refused. It now ends when the reply begins, and the publisher's share lasts as long as the upload.

The same tester found that an unread frame of 256 bytes can keep a buffer of 16 KiB, so three crafted connections took a 1 GiB edge to
1.8 GiB. The old window had the same factor, and only needed more connections. An edge that has nothing left to evict now stops reading such
connections (`uploads_wait_in_their_sockets_while_the_process_has_no_memory`), though it loses its copies first. Intakes read bodies
promptly, and the charge let one publisher's flood get another's purges refused, so they keep the one window.

**Cost.** An upload counts for up to 256 KiB more, so a small edge refuses uploads sooner.

**Tests.** `an_upload_that_its_origin_does_not_read_holds_up_no_other_on_the_connection` and
`uploads_that_have_ended_take_no_memory_while_their_replies_go_on` in `crates/proxy`.
