# Traffic Server measured a range by the purged copy

**Found by** a model tester that checked a record of reads.

**Seen.** After a file had changed its length and been purged, the first reader of a range got the wrong bytes, or hung.

**Cause.** If the origin answers a range with 200, `HttpSM::do_range_parse` takes the length from the copy that is being replaced.

**Fix.** That reader gets the origin's 200, as it does after Traffic Server's own `PURGE`.

**Cost.** Under `cache.range.write`, that one reader gets the whole file and not a part.

**Test.** `test_no_range_is_measured_by_a_purged_copy`.

**Wrong guess.** The first fix looked only at the latest lookup. `test_trafficserver_alone.py` then showed that after a followed redirect, a reader got the file's first bytes for any range, and 206 for a 404. Traffic Server expects the first lookup's copy to seek.
