# A replacement took itself for a removed intake

**Found by** seed 12100358 of `chaos`, which failed the check `table`.

**Seen.** An intake was replaced at a new address, and its disk was then put back to a copy from before a removal of another intake.
It stayed `unlisted` for good, though the roster had it voting. After a power cut the table stayed frozen.

**Cause.** An intake guessed that it had a successor if the voters had changed and its city was listed at another address. Its old disk had only
the first roster, for which its config stands in, with its own new address. So its predecessor's address passed for a successor's.

**Fix.** The roster records the version that added each member. An intake has a successor only if that number has changed.
A replaced machine whose disk is moved to it across a change of voters no longer needs an empty folder.

**What is left.** Additions that an earlier release made have no number. A machine that was down through such a removal and addition passes for a replacement.

**Test.** `a_replacement_on_a_disk_from_before_a_change_of_voters_keeps_its_place`, which fails without the fix.
