# A request that an intake had never read passed for a finished one

**Found by** a model tester's [record under faults](what-the-record-still-shows.md). A receipt said `covers: both` 30.4 s after a request with `again_after_s` of 30, and all nine servers still hit copies from within the wait.

**The trace.**

| Time, s | What the record shows |
|---|---|
| 15.3 | Tokyo acknowledges the request at position 65 of its epoch 6, on branch `dc67`. Only Chicago saves it too |
| 18.6 | Both lose power. Tokyo comes back with an older disk and wall clock, beside London, and opens epoch 6 again on branch `4101` |
| 42.2 | That branch has passed position 65 |
| 45.5 | London answers `both`, 0.3 s after Chicago's start. Nobody has sent the second purge |

**Cause.** An intake keeps no list of finished requests. It said `both` if it had synced as far as the ID and no such request was waiting. London had synced that position, but with the other branch's frame in it.
The ID named its branch, and nothing looked at that.

My guess had been that one branch's memo passed for another's. That did not happen in this record, but it could: with a request in the same place on each branch, one's repeat ended the other.

**Fix.** Absence counts only where the intake must have read the request, which `coverage.rs` now decides for every case:

- The ID's branch is the present one, or one that this log followed at least so far.
- No sweep has covered the position. That rule existed. Its list forgot the oldest of 64 spans, and now joins two.
- The log had not dropped the position when the process started. This was an assumption in the guarantees, and now holds.

Outside that, an intake says `both` only if it has itself seen the repeat done. Requests are named by branch and place, so another branch's memos neither end one nor count towards its wait.
An intake that learns of a fork copies its waiting requests forward, so the repeat comes even if the last holder then dies.

| Option | Verdict |
|---|---|
| Compare the ID only with the present branch and its parent | After two power cuts, no older receipt would say `both` |
| Keep every request that was read, as spans | Exact, but a replaced intake could never answer for an older ID, and the list grows with each epoch |
| Treat the forked epochs as swept | London knew of no fork until Chicago was back, and Chicago need never come back |
| **A list of the branches that the log has left** | Chosen. It grows only with skips |

**Is copying forward a safety rule?** It was one, and not enough: the model showed that a restart between the drop and the copy gave a false receipt. Now no receipt rests on it, and only "never lost" does. Both rules are in `lab/model/src/repeats/logs.rs`, with the two for branches.

**What is left.** If a request's only holder never returns, or every intake crashes in the instant in which its full log drops it, the second purge is lost and the receipt stays at `first`.
After a fork, it can stay there at some intakes although the purge came. One fork in 65,536 gives both branches the same short name.

**Tests.** In `scripted/repeats.rs`, `one_on_a_forgotten_branch_…`, `a_forgotten_branchs_memos_…` and `an_intake_that_restarts_between_…` each gave a false receipt before the fix. `receipts_cover_both_after_many_skips_…` guards against a rule that is too timid.
