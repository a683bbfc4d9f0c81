# One fork in 65,536 gave out the same IDs again

**Found by** the model that designed [branches](../branches.md).

**Cause.** An ID has 16 bits of its branch's random name.

**Fix.** A skip draws again if those bits are zero, or those of the branch that it leaves or of that one's parent. It costs nothing.

**What remains.** Two skips from one branch, of which a disk has forgotten the first, can still draw the same bits. The second process has no trace of the first.
More bits would leave under three bytes of an ID for its MAC. The receipt stays true, since a sweep lies between the two purges.

**Tests.** `no_branch_shares_its_short_name_with_the_one_that_it_left`, and `two_skips_from_one_branch_…` (a former expected failure).

**Since then.** What that expected failure showed has been mended, and the test is `no_two_skips_from_one_branch_share_a_name_…`.
