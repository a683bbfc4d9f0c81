# A backup passed for the folder if the intake died just after a change

**Found by** a model tester of restores. Two intakes died just after a revocation, and a backup was copied over one's folder. It founded an era with the third, and the token worked.

**Cause.** The mark was made anew by a poll, every 500 ms and only while the intake accepted purges. Until then a copy in place had the same file and text. The folder was not synced after it either, so a power cut could bring the old mark back.

**Fix.** The thread that writes the table makes the mark anew, and syncs it, before it reports a write. So does each start, since a process can die between the two. On a copy that has yet to recover, the new mark says `copy`.
If no mark can be made, the old one is deleted, and a backup's then shows. Failing the vote was dropped, since a revocation would then wait for room for one more file.

**Cost.** Two more syncs for each write of the table, on a thread that purges do not use. A backup that is taken while the table changes can still pair an older table with a newer mark. One from release 0.3.0 has no mark to copy over.

**Test.** `a_folder_is_marked_anew_before_its_vote_counts` and `a_copy_stays_one_through_writes_and_restarts_until_it_is_adopted`.
