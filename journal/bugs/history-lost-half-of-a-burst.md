# The loss of an intake cost the history half of a burst

**Found** by a model tester of clients. After 45 s at 40,000 purges a second and 15 s of quiet, one intake lost its disk. About 850
of 1,800 requests were gone, and no status had warned of it.

**Cause.** Calls between nodes were capped at 7 Mbit/s, half of what the burst's records take. A keeper also fetches one answer
at a time, so answers of 512 KiB would have capped it across an ocean. Its lag was watched only until it had first caught up.

**Fix.** The cap is 100 Mbit/s, under the transport's congestion control, and an answer has 2 MiB. A keeper that still lacks what
another held 10 s before begins a backlog, so its status says `history_refilling`.

**Cost.** On a thin link, a search can wait four times as long behind one answer. A burst of much longer URLs between distant
intakes still falls behind, and the status then says so.

**Test.** `one_call_after_another_carries_the_history_of_a_burst_across_an_ocean` in `crates/service/src/calls/mod.rs`,
`one_answer_copies_a_second_of_a_burst` in `crates/history/tests/history/main.rs`, and the end of `a_long_refill_…` in
`crates/intake/src/history/keeping.rs`.
