# Failed starts made an edge forget its crashed process

**Found by** a model tester of the fixes to origin leases.

**Seen.** An edge crashed, and then found its port taken 33 times. Once it ran, a change of origin hung.

**Cause.** The lineage keeps 32 processes, and each start joined it before opening its ports.

**Fix.** A process joins it just before its protocol runs.

**What remains.** After 32 crashes of a running edge with no goodbye heard in between, it still takes `node give-up`.

**Tests.** `starts_that_fail_after_a_crash_…`.
