# `status` exited 0 before the history's copy had caught up

**Found by** a model tester of the operator's tools.

**Seen.** An intake with 39 MiB of history took 3,000 URLs a second while its keeper refilled an empty disk. When the keeper's `status` exited 0, the intake got an empty disk too. About 1,400 requests were gone: the 48 s of the refill.

**Cause.** [The count of rows to refill](history-lost-in-a-rolling-replacement.md) was of what the others held at the start. Rows are copied oldest first, so at 0 nothing that had come since had a copy.

**Fix.** If a backlog took 3 s or more to copy, what the other holds by then is the next backlog.

**Cost.** Under load `status` exits 1 for longer, and for as long as records outrun their copy. Up to about the last 3 s may still lack a copy when it exits 0.

**Test.** `a_long_refill_goes_on_to_what_came_meanwhile_and_ends_once_it_has_caught_up`. The tester's script was run once more, with a debug build on a loaded machine. The keeper's `status` exited 0 after 285 s under that load. The run was cut off by a time limit before it counted the losses.
