# A reboot trusted the wall clock and a closed journal

**Found by** a model tester, from reading. The guarantees had it as an assumption.

**Seen.** After a reboot, a built-in edge could serve from its disk a page that had expired, or that a `POST` had superseded.

**Cause.** It aged its copies by the wall clock, and took a journal that was closed for the last run's. A wrong clock, a folder that was
put back, or a whole run on read-only disks leaves no other trace.

**Fix.** Only the witness in shared memory vouches for a journal, so each copy is revalidated once after any reboot. The journal's mark of being closed is gone.

**Cost.** One conditional request for each copy that is read, also after a clean restart in a container that loses `/dev/shm`.

**Tests.** `no_older_version_comes_back_after_a_whole_run_on_read_only_disks_and_a_reboot` and `after_a_power_cut_or_any_other_reboot_…`.
The second used to demand no request after a clean reboot, and passed.
