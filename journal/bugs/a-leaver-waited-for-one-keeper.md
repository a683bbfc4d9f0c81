# A removed intake waited for one keeper

**Found by** a model tester of the latest fixes.

**Seen.** A removed intake exited with 0 after 3 s. Its old keeper then lost its disk, and 1,874 of 2,500 requests were gone from the history.

**Cause.** A lane counted as copied once any one asker had nothing left. The old keeper was up to date, and the new one had barely begun.

**Fix.** The leaver also compares its holdings with those of both keepers of every stream, which it surveys each second anyway.
It does not wait for a keeper that has been silent or unable to write for 10 s, or that runs an earlier release, which answers no survey.

**Cost.** A removal takes as long as the copy, at about 7 Mbit/s, so `intakes remove` may time out and say to run it again.
A cut link between the leaver and a keeper holds it up.

**Test.** `an_intake_that_leaves_waits_for_both_keepers`, which lost 44 of 50 requests before.

**Two faults beside it,** found by reading, and shown only in unit tests:

- A refill counted as caught up if no survey got through while a long backlog was copied, since its age went by the last survey. It now goes by the
  clock, and the intake says `history_refilling` until the next answer. See `a_long_refill_goes_on_…`.
- An intake with a shorter `retention_s` counted another's older runs as rows that it lacked, so its refill, and now a hand-over to it, would not end.
  Holdings now say what has expired. See `an_intake_does_not_lack_what_only_a_longer_retention_keeps`.
