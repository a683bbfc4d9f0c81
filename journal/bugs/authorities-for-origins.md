# An edge could lose its authorities for good, and never read `origin_ca` again

**Found** by a model tester of the built-in edge. An edge that was short of descriptors at its first HTTPS fetch answered 502
until it restarted. An edit of `origin_ca` had no effect.

**Cause.** Both were read once, the system's at first use.

**Fix.** The system's are read at the start. `origin_ca` is followed by the code that follows a listener's certificate.

**Cost.** An edge that never uses HTTPS reads them too.

**Test.** In `crates/proxy`: `requests::tls_works_on_both_sides_and_an_untrusted_origin_is_refused` shows the edit. No test of the
project's shows the shortage of descriptors.
