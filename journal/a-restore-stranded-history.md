# A restore stranded the history of an added intake

**Found by** a model tester of the operator's tools.

**Seen.** A network in which an intake had moved was restored with its histories. Each intake then got an empty disk in turn, once `status` had exited 0. 10 of 30 purges were gone.

**Cause.** The restored roster had streams 0 to 2, and the files held rows of stream 3. Copying, the count of rows to refill and a leaver's hand-over went through the roster's streams only.

**Fix.** Every possible stream has two keepers, by counting on round the roster. Beyond the roster, they copy from an intake only if it has rows of that stream. A leaver waits for those to be copied too.

**Cost.** Those rows take room on two intakes, as others do. Earlier releases never ask for them, so upgrade the keepers before removing an intake that holds some.

**Still open.** A search audits only the roster's streams, so if both copies of such a stream are lost, no warning names it. That was not tried, and has no test.

**Test.** `the_history_of_an_intake_that_the_restored_roster_lacks_outlives_each_disk_and_a_removal`.
