# A restore with a shorter `origin_lease_s` called a change of origin done too early

**Found by** a model tester of the operator's tools.

**Seen.** A network with leases of an hour was restored from configs that said 10 s. A change of origin was done in half a minute, while a cut-off edge asked the former origin.

**Cause.** Unknown leases were waited out by the new process's own term.

**Fix.** They are allowed the default hour at least. A backup records any longer term that the pulling intake grants or has noted, and the restored table keeps it.
On the way back from a mistaken start, the intake's file of leases serves instead. Always allowing the greatest term, a week, would have needed no record.
At first an intake's own backups lacked that record, which a model tester of stock configs found. One function now makes both files.

**Cost.** A short `origin_lease_s` no longer shortens the wait after a restore. A term that is raised past an hour after the last pull is a lost change like [any other](way-back-keeps-origins-done.md).

**Test.** `a_restore_with_a_shorter_origin_lease_waits_out_those_of_the_lost_network` and `test_an_intakes_own_backup_has_a_long_origin_lease`. The model breaks without `WaitOutlastsFormerTerm`.
