# A large chunked download was reset for a slow reader

**Found** by a model tester of the built-in edge. A reader at 4 Mbit/s got 61 of 80 MiB.

**Cause.** Once a body outgrew the cache, a reader who took none of the rest for 60 s was dropped, though it was busy with the
buffered part.

**Fix.** A reader has stalled only if it has taken nothing of either part. The origin is still not read meanwhile, so one with a
short timeout for sending can end the download itself. That was not tried.

**Cost.** None.

**Test.** In `crates/proxy`: `cache::fill::tests::a_reader_who_is_busy_with_the_buffered_part_has_not_stalled`.
