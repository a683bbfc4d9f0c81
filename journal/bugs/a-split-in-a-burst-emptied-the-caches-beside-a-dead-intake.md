# A split in a burst emptied the caches beside a dead intake

**Found by** a model tester of splits and crashes.

**Seen.** An intake lost its majority in a burst, and was still down when the fault ended over a minute later. Its servers stayed unconfirmed for 11 s, and then dropped every copy. After a smaller burst they kept their copies, but never got a page from their shield again.

**Cause.** The intake had vouched for frames that no majority had, so its servers had proven them. A minute later only the last 256 were in any frame buffer. The other intakes could not get the rest, and vouched for the last saved frame. Over 512 frames on, a server no longer had that frame's link, and took 8.7 s of doubt for a fork. Short of that, it went on demanding of its shield frames that nobody could supply.

**Fix.** A server keeps the last saved frame and all after it while it has proven any of those. So it can check the vouch at once, and the other intakes pull the whole run. Doubt that lasts now has the server read on from its landmark, whose link still shows a true fork. Rivals in chunks, or a vouch before the landmark, empty the cache as before.

The first attempt kept any number of frames. But no node pulls a gap of over 1,024 that lies beyond its goal, so such a server would have been confirmed and shut out of its shield for good. It now keeps none of so long a run, and goes by its landmark.

**Cost.** Up to 1,024 frames a stream stay in memory while they are unsaved. Refused purges that only a dead intake's servers had now reach every server. After a longer run those servers are still unconfirmed for about 9 s, and may go past their shield for a minute.

**Test.** `servers_keep_their_copies_although_they_have_proven_a_burst_that_no_majority_has`, `the_other_servers_come_to_prove_that_burst_too`, `a_burst_that_is_too_long_to_pull_leaves_their_demand_and_costs_no_copy` and `a_vouch_that_cannot_be_checked_for_long_costs_the_cache_only_if_it_lies_before_the_landmark`.
