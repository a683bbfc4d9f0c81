# Two slow disks of five got a sound intake's purges refused

**Found by** two model testers, of the limits and of the record of requests.

**Seen.** While its two nearest peers took 0.3 to 0.4 s for a sync, an intake refused a whole burst, and 40% of lists of 1,500 URLs.

**Cause.** Witnesses were chosen by round trip, and any answer, however late, kept one in favour. Late answers were taken for a full link.

**Fix.** [Witnesses are chosen](../the-pace-of-witnesses.md) by their own times to answer, and a failed write counts as the slowest. A retry reaches enough new ones that a minority cannot have them all. A batch that is only late lowers no pace.

**Cost.** The second witness is at times one that was slow, to see whether it still is.

**Test.** `bad_disks_at_a_minority_cost_one_retry_and_then_none`.
