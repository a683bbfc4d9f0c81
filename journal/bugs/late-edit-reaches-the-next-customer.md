# An edit for a former customer reached the next one with its ID

**Found by** a model tester of the operator's tools.

**Seen.** An ID was removed and added again by commands. A token that was then added in a master copy, which still had the former customer, purged the new one's site.
The tester also found that an ID which 0.3.0 had removed gave its history to the next customer.

**Cause.** A file was checked only for IDs that changed hands in the file, and otherwise merged field by field. And 0.3.0 noted no former publishers.

**Fix.** A file is refused if it edits an ID that the table has given to a new publisher since the file's ancestor. An ID counts as used if the table's history has it.

Both go by the last 4,096 changes. An ID that changed hands within one version [was missed at first](late-edit-after-a-hand-over-in-one-version.md).

**Tests.** `an_edit_of_the_former_publisher_does_not_reach_the_new_one` and `an_id_that_was_removed_with_no_note_of_it_is_known_as_reused`.
