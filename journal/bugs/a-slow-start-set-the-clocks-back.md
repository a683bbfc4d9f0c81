# A slow start set the streams' clocks back

**Found** from a model tester's lead: after a slow recovery, bodies from after their purge were dropped. It then showed on real processes.

**How it showed.** An edge was cut off, and fetched a page 2 s after its purge. Every intake restarted, and took 5 s to read a file. At the heal the edge dropped that body, which it should only have checked.

**Cause.** A stream's clock goes on from the log's marks and their age. That was measured midway through opening the log, and used only once the history and the rest were open. So every clock lost the time between, and earlier frames seemed later by as much.
A running peer overrules a disk, so it took a restart of all. In 32 scripts of slow recoveries in the protocol alone, no date was over 25 ms later than its margin.

**Fix.** The log measures the age last, and the daemon adds the time since.

**Cost.** None.

**Test.** `a_streams_clock_runs_on_through_a_slow_start`, in `crates/intake/tests/daemon`. It covers the daemon's part.
