# Slow revalidations took an edge far past `memory_mib`

**Found** by a model tester of the built-in edge. With 256 MiB and an origin that took 20 s over a 304, the process grew to 432
MiB.

**Cause.** A fetch and its readers held the old copy throughout, and nothing counted it once it was evicted.

**Fix.** Nobody holds a copy while waiting. It is looked up again when the reply comes.

**Cost.** A copy that is evicted during its revalidation is fetched whole.

**Test.** In `crates/proxy`: `revalidation::a_copy_that_is_evicted_during_its_revalidation_is_freed`.
