# A second start hid a loss, and so did `--trust-disks`

A model tester of the core had a purge saved on two disks of three, and then emptied one and damaged the other. If the empty intake was started twice, or stayed away
while the others were given `--trust-disks`, the purge was passed over and its receipt said `done`.

**Cause.** "This disk may lack frames" was inferred from having no epoch on it, which the first claim ended. And only intakes that answered could be counted as lacking.

**Fix.** A disk lacks frames for as long as it is outdated, which is on the disk and lasts until its intake has recovered. Under `--trust-disks` a missing voter counts as lacking, once any other does.

**Cost.** More edges empty their caches after two such faults.

**Tests.** `so_it_does_if_the_wiped_intake_has_been_started_twice` and `and_if_the_other_disk_is_gone_and_the_survivors_are_trusted`.
