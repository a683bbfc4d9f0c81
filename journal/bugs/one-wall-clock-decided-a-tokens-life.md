# One intake's wall clock decided a token's life

**Found by** a model that checked which of the manual's assumptions are needed.

**Seen.** An intake whose date is a day behind takes an expired token. One that is a day ahead refuses a good one.

**Cause.** Each intake went by its own wall clock.

**Fix.** Tokens are made and judged by the median of the intakes' clocks, if the own one is over 5 s from it. The history already exchanged those readings, so no message changes.

**Cost.** A request with a token that expires takes a shared lock and reads one more clock. That was not measured.

**What remains.** An intake goes by its own clock until it has read enough others to outvote it, as in its first second, or with only one peer.

**Test.** `one_wrong_wall_clock_neither_prolongs_a_token_nor_shortens_one`.

**Later.** That remainder is closed. Each report now carries its sender's wall clock, so the answers behind the token lease bring a majority's
readings before any token is taken. A majority is not enough for a median: of two readings, either may be the wrong one. But any majority has one right clock,
so it bounds the time from both sides. A token works until the later bound, and is made by the earlier. Between the two it gets 503, not 401.

That costs service where the old rule guessed: with one of three intakes down for over ten minutes and another's clock wrong, tokens that expire within that error get 503 at both.

A record's date cannot be refused, so a tie needs other evidence. An intake whose clock is over an hour behind the latest date in its copies of the others' rows now goes by its peer.
Two histories still look alike: it starts on an empty disk, or ahead, beside one peer, and either clock may be the wrong one. It then dates by its own. A run is also still named by its own clock.

The tests are `an_intake_that_starts_on_a_clock_that_is_behind_…` and those in `crates/history/src/clock.rs`.
