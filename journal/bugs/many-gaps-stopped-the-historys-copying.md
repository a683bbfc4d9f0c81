# The history was never copied again once many publishers had lost records

**Found by** a model tester of the limits.

**Seen.** After 145,000 publishers had each had a record evicted, every intake said `history_refilling` for good, and an operator's search said that sound intakes did not answer.

**Cause.** An answer carried every publisher's gap, and outgrew what a call takes.

**Fix.** An answer has the 10,000 gaps that ended last, and gives the rest as one gap of every publisher's.

**Not chosen:** copying gaps in pages. It needs a new question, and rows would have to wait for the last page.

**Cost.** Beyond that many, a publisher that lost nothing is warned too, of the time that the other gaps span.

**Test.** `the_gaps_of_very_many_publishers_fit_one_answer_and_each_is_still_owned_up_to`.
