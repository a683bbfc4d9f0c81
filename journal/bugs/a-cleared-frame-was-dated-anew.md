# A frame that was fetched again was dated anew

**Found by** a sweep of 800 seeds of a small `chaos` with many splits and bad clocks, as a failure of `no-over-purge`.

**How it showed.** An edge applied a purge just before a split, and fetched the page 4 s later. After the heal it checked that copy with the origin, for no purge. Nothing stale was served.

**Cause.** A trace showed the frame applied twice, the second time with the heal as its `heard_by`. It had come by push, and was still unproven. The late frames after it joined it in one run, which was then cleared and fetched again.
An edge remembered when a frame had first come only if it had dropped that frame for its age.

**Fix.** It remembers that for any single frame that loses its entry unproven, up to a bound. The chunk worker leaves those positions to the stream.

**Failed attempt.** At first only frames that were cleared one by one were remembered. The seed still failed, since this one had become the head of a run.

**Cost.** Up to two chunks' worth of entries for each stream, as before.

**Test.** `a_frame_that_came_before_a_split_keeps_its_first_date_when_the_run_after_it_is_cleared`, in the protocol's `streams`.
