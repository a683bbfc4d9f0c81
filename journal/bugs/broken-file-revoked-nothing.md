# A file that was cut short revoked nothing

**Found by** a model tester of the operator's tools. A master copy with a revocation reached an intake without its last line. The refusal was reported, and the token worked, though the manual says that a refused file's `revoked_token` lines count.

**Cause.** Only a file that had been read whole reached the step that revokes.

**Fix.** From a file that is cut short or cannot be parsed, an intake takes each `revoked_token` line that can be read alone. One that finds it at its start waits for its table first.

**Cost.** A broken file is read twice.

**Test.** `so_does_one_that_is_cut_short_or_cannot_be_read`.
