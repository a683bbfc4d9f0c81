# A publisher could claim `undefined` as a token

**Found by** a model tester of the guards.

**Seen.** One publisher added the hash of `undefined` in a batch. Another's client, whose setting was missing, then got 200 and `done` for purges that removed nothing of its own.

**Cause.** `add_token` took any hash from a publisher, and an intake took a token of any form.

**Fix.** A publisher's `add_token` gets 403 `chosen_token`, so intakes draw all such tokens. `larkspur token add` then asks for one.
A token that a publisher made earlier works only if it is `lk_` and 64 hexadecimal digits. That check alone would have left a placeholder of 64 zeros open to new claims.

**Cost.** A publisher's `token add` that loses a reply can leave a second token, whose text nobody has.

**Test.** `no_publisher_gets_a_token_that_anothers_client_may_send_by_mistake`.
