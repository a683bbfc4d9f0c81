# A `PURGE` at nginx waited a minute for a frozen intake

**Found by** a model tester of clients.

**Seen.** With one of three intakes stopped, a third of purges took 60 s.

**Cause.** The manual's lines, and the lab's, left `proxy_read_timeout` at nginx's default.

**Fix.** In the purge location the module turns each timeout that is still 60 s into 3 s, so configs in use need no change.

**Cost.** nginx does not show whether a value was set, so exactly 60 s cannot be chosen there.

**Test.** `test_a_purge_does_not_wait_long_for_a_frozen_intake`, with the lines read from the manual.
