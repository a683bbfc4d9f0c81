# A history that was backed up cold looked whole after a restore

**Found by** two model testers, of the table and of the operator's tools. The history was copied while the intakes were stopped, and restored much later. A search said `complete`, with 3 of 33 purges.

**Cause.** The backup's runs had ended cleanly, and a lost run shows only by an epoch that is skipped. A restored network counts its epochs from one again.

**Fix.** A run that opens an era with an epoch that the stream has had leaves the time before it unaccounted for.

**Cost.** The warning also comes if the backup lacked nothing, which nobody can know.

**Test.** `the_time_between_a_cold_backup_and_its_restore_is_missing`.
