# `CHANGES LOST` was wrong both ways after an era

Model testers of the core and of the operator's tools found it silent for a restore that followed an era, and raised by a plain removal of an intake.

**Cause.** A loss was guessed from a skipped version. The skip at an era's start was excused only if the change had content, and restored intakes took their era from the edges, and with it that excuse.

**Fix.** The proposer decides: a version that passes over lost ones is never the first of an era, and the first of an era is always excused. A restored network has eras of its own, and
edges tell it the version that they had.

**Cost.** One new kind of message.

**Tests.** `the_restored_table_passes_over_the_versions_that_a_server_had`, and `only_a_skip_past_used_versions_reads_as_a_loss`.
