# A pending drop hit a bystander

**Found by** `test_the_benchmarks_checker_finds_no_fault` on Traffic Server, in 2 of about 35 runs.

**Seen.** During the last reads, one page that nothing had purged was fetched again.

**Cause.** When a cache refills a purged page, it asks the agent to drop the page's older variants. For up to 100 ms the drop is pending in one of 16,384 cells, and it counted for every key of that cell. Every copy in Traffic Server has such a key.

**Evidence.** No failure was caught with logging on, so the link is inferred. The reads of 14 runs had 625 to 1,230 pairs of a hit and another page's pending drop, which predicts a needless fetch in 4 to 7% of runs. A third of the pairs fall in the last two seconds, as both failures did. That both were on the farthest edge is then chance, since each gate's keys are random.

**Fix.** A cell sums 32 more bits of each pending key beside its count. A lone drop counts only for a key with those bits.

**Limit.** Two drops that are pending in one cell still count for all its keys. That costs a fetch, and never gives an old page.

**Test.** `a_drop_that_the_agent_has_yet_to_apply_spares_other_pages`.
