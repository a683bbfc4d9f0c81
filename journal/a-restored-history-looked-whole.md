# After a restore, a list of purges did not say where the history began

**Found** by a model tester. After a restore without the history, a search said `complete: true`.

**Cause.** `complete` speaks of the time since `kept_since`, which was rightly the time of the restore. But the manual did not say so, and
`larkspur history` showed that time only if it found nothing.

**Fix.** The command gives that time at the end of every list. The API is unchanged: a history that begins with a restore looks the same as
a new network's, so a search of an earlier time is still `complete`, as one of an expired time is.

**Cost.** None.

**Test.** The command's list in `crates/larkspur/tests/publishing/history.rs`.
