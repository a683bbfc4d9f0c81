# One lie and a slow catch-up passed for a fork

**Found by** seed 6 of `liars-in-chaos.toml` at 9f3aa1d7, which broke `no-over-purge`. Later builds had the same rule, yet seeds 0 to 99 were safe on one.

**How it showed.** An edge with a round trip of 2 s emptied its cache, with the cause `unknown_bookmark`. Nothing stale was served.

**Cause.** An edge [leaves a fork](../branches.md) when a frame that it needs has come only as a rival for 8.7 s. One false frame from a relay started that wait, and slow catch-up did the rest.

**Fix.** Only a rival in a chunk counts, since the rule is there for logs that hold the other branch. With it, that seed passes at 9f3aa1d7.
At 56ff10e1, whose fork test fails without the rule, the narrower one is enough. Today that test meets no rival, so only the test below holds the rule.

**A wrong guess.** That the liar contested one frame after another. Timing each position by itself changed nothing, for it was one position throughout.

**[Mended later](forged-frames-outlived-their-liar.md).** A liar can forge a chunk too, to the same effect if the true frame then takes 8.7 s. Forgetting a rival after 3 s also mends the seed, but an edge on a real fork whose chunks come more seldom would never leave it.

**Tests.** `rivals_of_a_frame_that_is_slow_to_come_…` and `one_forged_chunk_…`, in `crates/protocol/src/streams/tests.rs`.
