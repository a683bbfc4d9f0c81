# A disk that was too full to delete from stopped its intake for good

**Found by** a model tester of stress, with injected errors. No real btrfs or ZFS volume was filled.

**Seen.** All three disks were full for 8 s, and deleting a file got `ENOSPC` too. 47 s after room had returned, every purge still got 503.

**Cause.** The log took any failed deletion for a failed disk. It had also taken the segment off its list by then.

**Fix.** Such a segment waits in a list of its own, and each try to make room begins there. So however long the disk stays full, only that one segment is given up.

**Cost.** None.

**Test.** `a_log_goes_on_after_a_disk_was_too_full_to_delete_from`.
