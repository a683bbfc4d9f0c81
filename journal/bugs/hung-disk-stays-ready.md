# An intake whose disk hung said that it was ready

**Found by** a model tester of overload.

**Seen.** With its syncs delayed, an intake came to refuse every purge. Both of its `/readyz` said 200, and no log line named the disk.

**Cause.** Only a disk that gave an error counted as failed.

**Fix.** A thread watches the open commit. After 3 s the disk is treated as a full one, until the commit returns. Such an intake used to go on taking purges for a while, on the
strength of the others' disks, and now sends publishers to them at once.

Disks that are [only slow](slow-disks-stay-ready.md) were mended later.

**Test.** `an_intake_whose_disk_hangs_is_not_ready_until_it_answers`.
