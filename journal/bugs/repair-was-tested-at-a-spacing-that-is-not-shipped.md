# Repair was tested at a spacing that is not shipped

**Found by** [a review of the tests](../review-of-tests-after-the-speed-work.md), which also found that `large_requests_on_very_thin_links_…` allowed 5% of refusals in place of 1%.

**Seen.** Without the cap of 4 ms in `far_pair`, only `a_gap_is_filled_from_a_neighbour_before_a_far_parent_could_answer` failed.

**Cause.** Its loss of 14 ms fell between two pushes, which are 32 ms apart at that site, so nothing was lost or pulled. Where it did take a push, the purge came after 106 to 118 ms, and the test allowed 80. The wait for a window and for the next packet is the spacing's intended price.

**Fix.** The product is unchanged, and the cap is gone. The test now runs at eight phases of a window, and requires a repair from the neighbour. A site 129 ms away has a spacing of 4 ms, and keeps the former loss and the former 40 ms over its distance. A site 40 ms away loses 100 ms of pushes, and must have the purge within 118 ms, before its parent could answer.

The limit of 1% is back, and needed no change either. Six seeds had 0 to 5 refusals in about 1,400 requests.
