# A server that could only send held every `wait=connected`

**Found by** a model tester of the core.

**Seen.** Each such wait ran to its timeout, even after the purge was done.

**Cause.** The server's asks kept it in touch for ever. And `done` woke no request that waited for `connected`.

**Fix.** A server that says that its lease has run out is not in touch. A purge that is done wakes those requests too.

**Cost.** Such a server still delays `connected` for its first 7 s, and `applied` by 8.7 s.

**Tests.** `a_server_that_can_only_send_…`.
