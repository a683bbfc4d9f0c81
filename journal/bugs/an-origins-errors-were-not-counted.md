# An origin's errors were not counted

**Found by** a model that [tried the manual](../a-strangers-trial-of-the-manual.md).

**How it showed.** `larkspur_origin_failures_total` stayed at 0 through 189 replies of 503.

**Cause.** It counts only requests that got no usable reply, and nothing counted the others.

**Fix.** `larkspur_origin_errors_total` counts replies of 408, 429 and 5xx. A label on the old metric would have changed what existing queries return.

**Cost.** None.

**Test.** `an_origins_errors_are_counted` in `crates/proxy/tests/proxy/sharing.rs`.
