# An edit of the file was made twice, or never

**Found by** model testers of the core and of the operator's tools.

**Seen.** An intake that came back from a split, or with an empty disk, made an old edit again and undid a later command. An edit to a value that commands had once tried was dropped without a word.

**Cause.** An edit counted as made if some earlier version had held exactly that record. A merged edit never matched, and a command's value did.

**Fix.** That rule is gone. An edit has been made if the table has a [record of its file](master-copy-revokes-nothing.md). Where the table's past is from a release that kept no records, an edit that would undo a later change is refused.

**Cost.** That of the records.

**Test.** `an_intake_that_was_away_or_emptied_makes_no_edit_again` and `an_edit_is_made_though_commands_have_tried_the_same_and_gone_back`.
