# A third intake's slow clock dated purges late

**Found by** `chaos`, seed 5500139.

**How it showed.** Intakes were wiped during a split, while another had a slow clock. At the heal, edges dropped bodies that had been fetched after their purge. About a quarter of all seeds of that scenario did.

**Cause.** A wiped intake's stream clock goes on from its peers' estimates. To be safe from a clock that races, it believed the peer that was furthest behind, and so any one slow clock.

**Fix.** It goes by the median of the peers that it has lately heard, and of two by the one that is behind. All 30 seeds then pass.

**Tests.** `a_third_intakes_slow_clock_…` in `lab/sim/tests/simulated`, and `one_peers_wrong_clock_…` in `streams/clock.rs`.
