# Plain drift made a hard purge act as a soft one

**Seen.** A model tester ran three agents that were off for 55 minutes, with no fault of clocks. The simulator's `audit` found `drop_by` up to 217 ms early.
On seeds 1 to 4, 0.4.0 has 1,200, 101, 0 and 0 such frames. A copy that was fetched in those milliseconds kept its body, and relied on the origin's validator.

**Cause.** A late frame is dated by two readings of its stream's clock, one from before it and one from after, and the later date counts. Steady drift then cancels.
A new process has only the reading from after. Its margin was a constant 250 ms, and two clocks that are 200 ppm apart use that up in 21 minutes.

| Option | Why, or why not |
|---|---|
| A larger constant | Any constant fails after a long enough absence, and every short one pays for it |
| Keep the last reading in the bookmark | Exact, but only on the same boot. It changes a stored format, and a reboot still needs the next row |
| Allow 500 ppm of the age, only where there is no reading from before | Chosen. That is the bound on healthy drift which the estimate already uses |

**Cost.** After a restart, a purge that is an hour old also drops matching bodies that were fetched in the 1.8 s after it, where they would have been checked. A running edge pays nothing.

**Test.** `drift_in_an_absence_dates_no_frame_early_…`. The four seeds now have no violation of `audit` or `no-over-purge`.
