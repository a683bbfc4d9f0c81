# A link that a token bucket shapes can pass for ample

**Open.** A model tester of the fix for jitter found it.

**How it showed.** Behind a link that `tc` shaped to 5 Mbit/s, p95 in a burst was 114 to 172 ms in four runs. Before that fix it was 35 to 123. The machine was very busy.

**Cause.** From reading, the link is no longer taken to be thin. No fix has been tried, and no test shows it.
