# A length that was stated twice lost the reply

**Found by** a model tester of the guards.

**How it showed.** With `Content-Length: 8, 8` on a private reply, the reader got a closed connection or a protocol error.

**Cause.** Only replies that were stored had their length written anew.

**Fix.** The origin's client makes one value of it, for every reply.

**Cost.** None.

**Test.** `a_length_stated_twice_is_mended_in_a_reply_that_is_not_stored` in `crates/proxy/tests/proxy/sharing.rs`.
