# The throttles of many publishers outgrew `memory_mib`

**Found by** a model tester of the built-in edge.

**How it showed.** Plain misses for 1,500 publishers took an edge of 128 MiB past 260.

**Cause.** Each publisher's throttle remembers up to 2,048 traits of its requests, about 200 kB, and no share counted them.

**Fix.** Throttles are weighed, and kept in the same kind of bounded map as copies, with a sixteenth of the memory. One with requests in flight or recent refusals is passed over while others can go. We weighed not recording successes, but then the first three refusals of an overload would mark a busy section as dead.

**Cost.** An origin whose throttle was forgotten counts as new, so its silence is noticed after 10 s and not 1.5.

**Test.** `thousands_of_sound_origins_keep_to_the_share_…` in `crates/proxy/src/throttle_table.rs`, and the ignored test in `crates/larkspur/tests/disk/memory.rs`.
