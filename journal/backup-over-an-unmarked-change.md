# A backup passes for the folder if the intake died just after a change

**Found by** a model tester of restores. Two intakes died just after a revocation, and a backup was copied over one's folder. It founded an era with the third, and the token worked.

**Cause.** The mark is made anew by a poll, every 500 ms and only while the intake accepts purges. Until then a copy in place has the same file and text.

**Open, not tried.** The mark would have to be made before a vote counts, which changes the path that saves the table.

**Test.** `known_issue_a_folder_is_marked_anew_before_its_vote_counts` shows the window, not the era.
