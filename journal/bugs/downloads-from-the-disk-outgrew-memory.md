# A burst of downloads from the disk outgrew `memory_mib`

**Found by** a model tester of the built-in edge.

**How it showed.** A hundred slow readers asked for different files of 7 MiB at once. An edge of 128 MiB grew to over 560.

**Cause.** Each read looked for room among the bodies that readers hold, reserved none, and then queued. So all passed while the pool was empty.

**Fix.** A read reserves its room first, and holds it until the store counts the body. It looks again when its turn comes, since evictions may have overdrawn the pool.

**Cost.** A download that finds no room within half a second goes to the origin.

**Test.** `a_burst_of_slow_downloads_from_the_disk_…` in `crates/larkspur/tests/disk/memory.rs`. An ignored test there adds 12,000 publishers and 40,000 purges a second.
