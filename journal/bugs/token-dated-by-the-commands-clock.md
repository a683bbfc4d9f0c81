# A token's expiry went by the command's clock

**Seen.** A model tester of operators' tools ran `token add --expires-in-s 5` on a machine that was a day ahead. The token still worked after 20 s, and so did an administrator's.

**Cause.** The command draws the token, so that its retries make only one, and it worked out the expiry too.

**Fix.** Lists of tokens give `now_ms`, the time that the intakes agree on, and the command counts from that. With no intake, or one of 0.5.0, it has only its own clock.

**Cost.** One more request for a token that expires.

**Test.** `one_wrong_wall_clock_neither_prolongs_a_token_nor_shortens_one` now gives the command the wrong clock too.
