# Requests of 10,000 keys escaped the total limit

**Found** by a model tester of limits. Ten publishers, each within its own rate, saved 301,000 keys a second under a total of
100,000.

**Cause.** Demand was measured over a window that one or two such requests ended. The others counted as idle, so the fair share
never fell.

**Fix.** What a publisher has sent also counts as demand that fades over a second.

**Cost.** A publisher that has just stopped holds a share for a second or two more.

**Test.** `full_requests_at_a_steady_pace_keep_to_the_total` in `crates/intake/src/admission/rates.rs`.
