# After a new intake key

Model testers of the core and of the operator's tools followed the manual's `rekey`. Intakes then reported forged frames, and edges whose configs named only former addresses never joined again.

**Cause.** Intakes stop at different positions, and pulled each other's last frames, whose tags are under the old key. An edge dropped its whole memory file, since that is tied to the key.

**Fix.** An intake with no lease drops a frame with a wrong tag without counting it, and gets it in a chunk. An edge keeps the old file's addresses as seeds.

**Cost.** A thief's frames raise no alarm at an intake that is recovering or cut off.

**Tests.** `frames_from_before_the_intake_key_was_replaced_raise_no_alarm` and `a_file_from_before_the_intake_key_was_replaced_still_says_where_the_intakes_are`.
