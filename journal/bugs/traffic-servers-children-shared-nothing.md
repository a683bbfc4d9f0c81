# Traffic Server's children shared nothing at their shield

**Found by** a model tester of Traffic Server.

**Seen.** The origin got a request for each reader's address.

**Cause.** Traffic Server adds `Client-ip` by default, and that went into the shield's key. All the tests' readers had one address.

**Fix.** It may differ, as `X-Forwarded-For` may.

**Cost.** None.

**Test.** `test_readers_at_different_addresses_share_the_shields_copy`.
