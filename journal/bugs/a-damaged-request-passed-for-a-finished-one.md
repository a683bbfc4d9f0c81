# A damaged request passed for a finished one

**Found by** a model tester of the core.

**Seen.** One bit of a waiting request rotted in an older segment. Its intake restarted, and said `covers: both` 9 s into a wait of 60 s.

**Cause.** A start trusts an old segment's summary, so the frame counted as held. The read then left it out, and nothing compared the frames with what was held. An unreadable chunk also ended the walk.

**Fix.** A start strikes each frame that it reads off what it holds. The rest is listed as unread, and is fetched from peers like any other damage. The walk goes by the log's index, so a hole hides nothing behind it.

**Failed attempts.** At first the intake only read the chunk again. Its chunk worker was idle and fetched nothing, so the same damage on each intake in turn lost the request. The read now wakes the worker.
The mark of finished requests could also pass a hole that was slow to be mended, and the replacement was then ignored. That showed once the test held the mending back. The mark now waits for it.

**What is left.** A request whose frame rots in every log at once was [lost until later](a-request-that-rotted-everywhere-was-lost.md).

**Tests.** `a_request_that_a_start_cannot_read_has_no_false_receipt_and_is_fetched_again`, and the rule `DamagedIsUnread` in the model.
