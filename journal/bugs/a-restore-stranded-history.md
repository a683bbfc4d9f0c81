# A restore stranded the history of an added intake

**Found by** a model tester of the operator's tools.

**Seen.** A network in which an intake had moved was restored with its histories. Each intake then got an empty disk in turn, once `status` had exited 0. 10 of 30 purges were gone.

**Cause.** The restored roster had streams 0 to 2, and the files held rows of stream 3. Copying, the count of rows to refill and a leaver's hand-over went through the roster's streams only.

**Fix.** Every possible stream has two keepers, by counting on round the roster. Beyond the roster, they copy from an intake only if it has rows of that stream. A leaver waits for those to be copied too.

**Cost.** Those rows take room on two intakes, as others do. Earlier releases never ask for them, so upgrade the keepers before removing an intake that holds some.

**A second fault.** A search audited only the roster's streams, so it gave no warning if both copies of such a stream were lost. Intakes now enter
a removal in the ledger for each stream beyond the roster, which ends its last run, and a search audits them all. The ledger is on every intake.
A history that 0.3.0 wrote has no ledger, so nothing names a stream of it once both copies are gone. The test is `a_search_owns_up_to_losing_both_copies_…`.

**A lead that was no bug.** Beyond the roster, copying goes by the holder's last survey, which can be 10 s old. That only delays a copy: the rows
stay in the count to refill, and the next survey starts it again.

**Test.** `the_history_of_an_intake_that_the_restored_roster_lacks_outlives_each_disk_and_a_removal`.
