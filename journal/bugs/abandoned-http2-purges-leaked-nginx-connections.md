# Abandoned HTTP/2 purges leaked nginx's connections

**Found by** a model tester of observing.

**Seen.** Each purge whose sender had left, and which then ended in nginx's own error, kept a connection for good.

**Cause.** The module hides a hang-up from nginx until the reply, and knew such a request by its connection's read handler. nginx resets that before an error page, so the reply was queued on a dead stream.

**Fix.** The visit says that it is a purge. The test for a failed write of a pipelined purge uses that too.

**Cost.** None.

**Test.** `test_nginx_frees_the_connection_of_a_purge_that_fails_after_its_sender_has_gone`.
