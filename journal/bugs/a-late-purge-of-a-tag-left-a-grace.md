# A late hard purge of a tag left a fetch in flight a grace

**Found by** a model, while it merged the three places that made a late purge soft at its arrival.

**Seen** in the gate's test alone. A reply that such a purge had overtaken got a stamp with a grace, which a hard purge must never leave.

**Cause.** The built-in edge remembered a late purge for its fetches in flight as two: one hard, and one soft. It left out the first if every fetch was later. So the tag entered the index with what looked like a plain soft purge.
[The fix for indexed keys](a-late-hard-purge-left-a-grace.md) had reached only one of the three places.

**Fix.** `Purged::by` takes both dates, and is the only place with the rule. The list of recent purges keeps each purge once, with both.

**Cost.** None. Two plain dates took 24 bytes for each frame, and a test holds that to 16, so the lateness shares a word with the frame's start.

**Test.** `a_copy_from_between_the_dates_of_a_late_hard_purge_has_no_grace`, which now has a tag too, and failed first.
