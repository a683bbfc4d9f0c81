# A far intake answered 404 for a purge that others held

**Found by** a model tester of the core.

**Seen.** At 10% loss, 6 to 8 of 100 look-ups by ID got 404.

**Cause.** A look-up had a receipt's 700 ms, a long answer's announcement did not count as a sign of life, and silence was read as absence.

**Fix.** It has a search's 3 s, and the announcement counts. The reply is 404 only if every intake says that it lacks the record, and otherwise 503. The first fix left a receipt's `understood` with the 700 ms, and a test on a busy machine then got a receipt without it. Both now ask alike.

**Cost.** While an intake is down, a look-up of an expired purge gets 503. A receipt can wait some seconds for intakes that are out of reach, if no other has the record.

**Test.** `a_look_up_by_id_waits_for_intakes_that_are_far_away`.
