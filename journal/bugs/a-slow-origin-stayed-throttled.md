# An origin with slow pages stayed throttled

**Found by** a model tester of the built-in edge.

**How it showed.** An origin that took 6 s over a page got its full traffic 33 s after an overload had ended.

**Cause.** The rate grew by a factor of e in twice the latency of a success.

**Fix.** It is a refusal that shows too high a rate, so the latency of the last refusal counts if it is shorter.

**Cost.** A slow origin that refuses at once is probed as eagerly as a quick one.

**Test.** `an_origin_with_slow_pages_gets_them_all_soon_after_an_overload` in `crates/throttle/tests/healthy.rs`.
