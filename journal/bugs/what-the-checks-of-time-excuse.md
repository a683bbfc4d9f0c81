# The checks of time excuse a slow join

**Open. Found by** the project's own review of its checks.

**How it shows.** `fast` judges a restarted server from 2 s after it can reach an intake. `accepts`, `not-hiding` and the hits of `catch-up` let 0.1% miss.

**An attempt, not kept.** A scratch build had a shorter excuse and no allowance. Sydney's server restarted in a split, among 24 simulated servers with 10% loss.

| Excuse, ms | 2,000 | 1,000 | 500 | 0 |
|---|---|---|---|---|
| Seeds of 12 that miss `fast` | 0 | 0 | 0 | 12 |

With none, the slowest purges took 0.6 to 0.8 s. So the excuse hides about half a second today. The same constant covers the start of real processes, which was not measured, and it was left.

Without the allowance, 100 seeds of `chaos` were stopped unfinished after 15 minutes, and had shown no new failure. That is too few to judge by. For `accepts` and `not-hiding`, 99.9% is the promise itself.

**Test.** `known_issue_an_edge_that_starts_in_a_split_is_excused_for_longer_than_it_needs`.
