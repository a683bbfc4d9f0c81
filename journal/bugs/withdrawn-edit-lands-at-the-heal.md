# An edit that had been taken back took effect at the heal

**Found by** a model tester of the operator's tools.

**Seen.** A token was put in the file as a split began, and taken out during it. After the heal it worked, and no file listed it.

**Cause.** The proposal timed out and was chosen later. The intake never learnt of that, and compared the next file with the one before.

**Fix.** A file's record in the table names the disk that proposed it. An intake takes its own latest record for its baseline, and looks at its file again when one appears.

**Cost.** None.

**Test.** `an_edit_that_timed_out_and_was_saved_after_all_can_be_taken_back`.
