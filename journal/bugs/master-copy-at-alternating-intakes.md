# A master copy that went to alternating intakes held back its revocations

**Found by** a model tester, as a lead. A probe then sent 3,596 random edits by hand to three intakes in turn. 373 were refused, and 83 of 884 revocations were not made.

**Cause.** A field that two successive copies set looked like a conflict between two editors, and a conflict refused the whole file, with its lines that revoke.

**Fix.** Between copies of one file such a field now stays as it is and is reported, like any edit that a copy lacks, and the rest is made. Letting the later arrival win was dropped, since a delayed copy would then undo a change.
An old copy is also judged against the file that it replaces, because a later copy's edits hid its age. And a file that is refused for any cause still has its `revoked_token` and `revoked_edge` lines applied. (The second [was taken back](foreign-file-revoked-an-edge.md).)

The probe then had 32 refusals, all as older copies, and 62 revocations not made. Each of those took out a token that another intake's copy had added since this intake's last one.
Such a file has the same bytes as one that never had the token, so it is only reported. A `revoked_token` line has no such doubt.

**Cost.** A refused file can make a version.

**Tests.** `a_field_that_is_set_again_at_another_intake_holds_back_no_revocation`, `an_edited_old_copy_is_refused_though_another_intake_has_had_a_later_one` and `a_file_that_is_refused_still_revokes`.
