# A revocation in a master copy was lost

**Found by** a model tester of the operator's tools.

**Seen.** A token that was added and then revoked in the master copy stayed valid if the two copies went to different intakes. `publisher remove --file-only` revoked nothing for good.

**Cause.** Each intake compared a file with the last one that it had itself, and the file had no way to say that a token is revoked. This was one of six bugs that came from guessing what an edit meant.

**Fix.** A revocation is a line of the file. The table records each file that it takes up: its revision, its digest and its differences from that version. The commands put a checksum of what they find and of what they leave in `revision`, so any intake can prove which recorded file a new one was made from.

An edit by hand proves nothing. If it lacks what another copy brought to another intake, it is either a second, independent edit or a reversal, and the bytes are the same. Refusing it whole was the simpler design, but would have ended edits by hand on two machines. So what both readings agree on is made, the rest stays, and the intake reports it. An intake that had the other copy can tell, and settles it.

**Cost.** The file has new kinds of line, which programs must pass over and earlier releases refuse. Changes and snapshots have fields appended, which 0.3.0 passes over: a network with both releases took edits and commands. A file that changes nothing but its revision makes a version. Two independent edits by hand now raise a report, until `publisher pull`. Copies that commands edited apart no longer replace each other on one intake.

**Test.** `commands_on_a_master_copy_take_effect_at_whichever_intake_it_reaches`, `a_removal_in_a_master_copy_revokes_the_tokens_for_good` and `a_copy_that_lacks_another_copys_edit_is_reported_until_an_intake_can_tell`.
