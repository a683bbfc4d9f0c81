# Large bodies took memory that was not there

**Found by** the ignored test of 12,000 publishers, large downloads and 40,000 purges a second.

**How it showed.** An edge of 192 MiB peaked at 224 and 213 in two whole runs.

**Cause.** A count of live allocations showed up to 13 bodies of 7 MiB. While the process was under its limit, bodies had their full shares, however little was left. Each burst took them before the next measurement.

**Fix.** A body over 64 KiB is admitted only into what the last measurement left free, less what has been promised since. To turn off huge pages or the allocator's delay did not help, at 208 and 236 MiB.

**A second cause.** The test still peaked at 204. A trace of each measurement showed paused readers holding bodies that had taken the last free memory. The copies that those had displaced then came back up to their least share, 12 MiB, which nothing had set aside. Bodies could also take the margin that is meant for everything else. Now they get neither. With only the margin kept from them, a part of a run reached 195. With both, one whole run of the test build peaked at 188, with 40,025 purges a second for 617 s on a busy machine. Two earlier runs had reached 190 when the test gave up at a 429, which it now waits out. Its limit is now `memory_mib` itself.

A tester then showed that an edge of 64 MiB stored no page of over 1 MiB. So that reserve begins only above 128 MiB, and a smaller edge can still overshoot as before.

**What remains.** The test goes by the kernel's peak of resident pages. No cgroup caps the process, so socket buffers are not counted.

**Cost.** An edge that is at its limit keeps 10 MiB and a sixteenth of it free. In a burst there, some large bodies are passed on and not stored.

**Test.** `bodies_from_the_origin_and_the_disk_together_…` in `crates/proxy/src/cache/headroom.rs`, and that ignored one in `crates/larkspur/tests/disk/memory.rs`.

**After the fix.** Of 192 MiB, the peak was 194 in a run that was ended after 700 s, and 204 in a whole run. That is within the manual's 15%, but fails the ignored test's new limit of 5%. The last 12 MiB are not traced. No run had a hard cap.
