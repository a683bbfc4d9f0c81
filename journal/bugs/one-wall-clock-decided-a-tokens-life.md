# One intake's wall clock decided a token's life

**Found by** a model that checked which of the manual's assumptions are needed.

**Seen.** An intake whose date is a day behind takes an expired token. One that is a day ahead refuses a good one.

**Cause.** Each intake went by its own wall clock.

**Fix.** Tokens are made and judged by the median of the intakes' clocks, if the own one is over 5 s from it. The history already exchanged those readings, so no message changes.

**Cost.** A request with a token that expires takes a shared lock and reads one more clock. That was not measured.

**What remains.** An intake goes by its own clock until it has read enough others to outvote it, as in its first second, or with only one peer.

**Test.** `one_wrong_wall_clock_neither_prolongs_a_token_nor_shortens_one`.
