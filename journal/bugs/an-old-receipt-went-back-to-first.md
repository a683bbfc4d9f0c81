# An old receipt went back to `first`

**Found by** a model tester of aged networks.

**Seen.** A receipt had said `covers: both`. Once the logs had passed it and every intake had a new disk, it said `first` for good.

**Cause.** A new disk counts what it gives up as unread, and a peer's word was kept only in memory, for the IDs that somebody had asked about.

**Fix.** Receipts also go by the copied spans of finished requests. See [what has ended](../what-has-ended.md).

**Cost.** None. Only the latest 16 spans of a stream are copied, which is about as many starts of its intake. An older receipt still says `first` once every disk is new.

**Test.** `new_disks_take_no_request_in_a_dead_intakes_last_frames_for_news_and_its_receipt_stays`.
