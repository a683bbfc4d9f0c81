# A new disk made an old second purge again

**Found by** a model tester of aged networks.

**Seen.** An intake died while its `again_after_s` waited, and another made the repeat. Days later, each new disk made it again.

**Cause.** Nodes keep a quiet stream's last frames in memory for good. The new disk got the request from there, and gave up the stream that had the memo of its repeat.

**Fix.** It copies [what has ended](../what-has-ended.md) first, stores that, and passes it on to later disks. The tester proposed ignoring requests in discarded frames, but that rests on no intake's word that the repeat was made.

**Cost.** As for [a returning intake](a-returning-intake-made-old-second-purges-again.md).

**Test.** `new_disks_take_no_request_in_a_dead_intakes_last_frames_for_news_and_its_receipt_stays`. `a_request_that_outwaits_the_logs_and_every_disk_still_comes_once` shows that none is dropped.
