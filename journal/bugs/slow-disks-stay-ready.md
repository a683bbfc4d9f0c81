# Intakes with slow disks said that they were ready

**Found by** the model that fixed the hung disk, by reading.

**Seen.** A purge is refused after 2 s, and a disk counts as hung after 3 s. In between, purges failed and `/readyz` was 200.

**Cause.** Readiness went by the majority's answers, which do not wait for a disk.

**Fix.** An intake whose last purge timed out is not ready, until one is saved or for 5 s. Counting a disk as hung sooner would have refused purges that succeed now.

**Cost.** While only some purges fail, readiness comes and goes with them. With no purges there are no syncs, and nothing shows.

**Test.** `an_intake_whose_purges_time_out_is_not_ready_before_its_disk_counts_as_hung`.
