# A full disk counted as up, and hoarded purges

A model tester of the core filled one intake's disk. `intakes remove` then counted it as up and stopped the network, and a peer that needed it said that it was ready.
The intake itself kept every purge in memory, and failed for good on its first write once there was room.

**Cause.** Reports did not mention the disk. The limit on unwritten frames was applied to chunks on a thread that they no longer pass, and all that waited went to the log in one batch.

**Fix.** A report says whether its sender's disk takes writes, and such a peer is no part of a working majority. Catch-up orders nothing while 32 MiB wait, and a batch is cut at 64 MiB.

**Cost.** A field appended to reports.

**Tests.** `an_intake_with_a_full_disk_is_neither_up_for_a_removal_nor_part_of_a_majority` and `an_intake_takes_no_more_frames_than_its_disk_can_wait_for`.
